# Build and CI time

All figures are from a shared 32-core machine at a load average of 50 to 90, one run each. Only large ratios mean
anything.

**Problem.** The first `scripts/demo` in a new Debian 12 root, on 2 cores, took 9 min 48 s with the package
installation. The Ninja log put 213 of 1,010 compiler seconds in the eight small files of `tools/cli`: each compiled
CLI11 or nlohmann/json again at `-O3`. CI compiles everything three times and parses it once more for clang-tidy.

| Target | One file at a time | Unity build, 16 files per batch |
|---|---|---|
| `coblob_cli` | 213 s | 62 s |
| `coblob_bench` | 208 s | 158 s |
| `coblob_protocol` | 189 s | 67 s |
| `coblob_transport` | 91 s | 24 s |
| `coblob_daemon` | 77 s | 72 s |
| `coblob_cluster` | 33 s | 34 s |

**Decision.** Unity builds are always on for the header-heavy targets, so that a name collision fails on the author's
machine and not only in CI. In release builds they stay off for the client and the mirror, whose generated code was
tuned as separate files. The protocol was an exception too, so that a mutation rebuilt one file. At about 100 files that share
`context.h`, most changes rebuilt all of them, so it is a unity build now. `tools/cli` also
uses `-O1`; that was not measured by itself. clang-tidy runs on the unity files of the ASan preset: 134 s with 8 jobs.

**What the new root found** that the development machine hid:

- With `-fsanitize=address` in the compile commands, Abseil includes a header that clang-tidy has only with
  `libclang-rt-dev`. The result was a long list of false findings.
- One test fixture changed a socket's group before it checked for root.

## Overlapping the stages

CI took 25 to 27 minutes on 32 cores: 835 s for `process` with 8 pytest workers, 317 s for `unit`, 244 s for `asan`, 84 s for `tsan` and 70 s
for `fuzz`. The process tests mostly wait, and the simulated tests do not depend on real time.

| Change | Why it is safe for timed tests |
|---|---|
| The simulated tests of `unit` and `asan`, clang-tidy and all later builds run beside the other stages | They have the idle scheduling policy, as the sanitizer builds had before. |
| 16 pytest workers, which take one test at a time, from the slowest directories first | The stage has passed with 20. |

Timed stages still never overlap. The estimate is 14 to 15 minutes. So far only the order and the failure reports were checked, with stubs for the tools.
