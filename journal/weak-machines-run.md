# Relieving weak machines, on real ones

## The questions

1. Does a weak machine's round trip follow its own traffic? The simulator only assumes that, and the gain of a longer write interval, of aggregators and of paced batches depends on it. One machine
   has no stolen CPU time and no tunnel. 80 machines have about ten weak ones, which is enough to choose the settings.
2. What does each change gain with all 1.5 TB on 400 machines, where a node has 399 peers and a move copies 470 MB, and where does the time go then?

Six machines rehearse the scripts first.
