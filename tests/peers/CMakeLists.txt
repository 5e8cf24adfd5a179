# Runs every benchmark briefly. The command fails on any wrong value; it does not fail on a missed target.
add_test(NAME peers_smoke_test
  COMMAND coblob-peers --seconds 0.02 --repeats 1 --keys 1000 --large-mib 1 --readers 2 --writers 2)
