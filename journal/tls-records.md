# TLS records

`coblob init` enables TLS, and it cost a fifth of the daemon's CPU time under `reference_local.toml`: 0.57-0.60 cores against
0.47-0.48. That is 14 µs per socket write, of which the cipher explains about 3. The profile had the rest in OpenSSL 3.0's
parameter lookups (`strcmp`, `EVP_CIPHER_CTX_get_iv_length`), `BIO_ctrl`, its error queue and its buffers, all with cold caches.
[misses.md](misses.md) had estimated 5% for a record layer of our own, on a load with larger batches.

| Option | Encrypting 100 B; 4.6 KB; 16 KiB in a loop, ns | Result |
|---|---|---|
| Kernel TLS | | The test kernel lacks it, so it would need a fallback |
| Our records with OpenSSL's EVP | 412; 1,954; 6,262 | Keeps the parameter lookups |
| Our records with libgcrypt | 207; 1,261; 4,155 | Chosen. libsystemd already loads it. |

OpenSSL still performs the handshake and verifies the certificates. Its key log callback passes on the two traffic secrets, as
for kernel TLS, and the `SSL` object is then freed. The bytes on the wire are unchanged.

| Idle 32-vCPU guest, three alternating runs | Before | After |
|---|---|---|
| Daemon cores with TLS | 0.568, 0.572, 0.586 | 0.505, 0.518, 0.502 |
| Without, in the same runs | 0.471, 0.480, 0.479 | 0.473, 0.495, 0.462 |
| Write p50 with TLS, ms | 1.62, 1.67, 1.77 | 1.31, 1.47, 1.33 |
| `put` of 64 MiB with TLS, ms; another series | 107, 92, 86 | 71, 63, 69 |
| A bare chain in those runs | 50, 49, 44 | 41, 48, 48 |

The price is 150 lines of security-relevant code. They accept only data, alerts and a key update that requests no answer.
`tls_test.cpp` runs them against OpenSSL in both roles, with padding and key updates, and alters every bit of a record. `tls_record_fuzzer`
compares a `Stream` with an independent encryptor. They were not run with libgcrypt in FIPS mode.
