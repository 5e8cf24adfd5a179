# An intermediate authority in `ca_file` stopped the start

**Found by** a model tester. The file had the issuer of the nodes' certificates, but not its root.

**Cause.** By default, OpenSSL trusts only a chain that ends in a self-signed certificate.

**Fix.** The certificate store has `X509_V_FLAG_PARTIAL_CHAIN`.

**Cost.** If the file has both, the chain can end at the intermediate authority, and the root's expiry is then not
reported.

**Test.** `test_intermediate_authority_is_trusted_without_its_root`.
