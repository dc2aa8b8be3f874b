# Flags over three regions

## The problem

A trial over three regions had flagged 6.4% of honest winners without a fault. With proxies that delay the peer links by 40, 60 and 80 ms, that did not recur for rooms:
15 of 1,953 winners were flagged in each of three runs, as at one site. The first guess, that the transit to a distant gateway passes the 200 ms of a stall, was wrong at these distances.
The trial's cause is unknown. One run at one site flagged 98 winners, so a single disturbance can give such a figure.

Shows were another matter: 9 of 12 honest winners were flagged. A room's prompt delay counts from the root's proposal, and contains the root's commit, a reading of the part's clock,
the request to the part with the reading's error, and the part's commit. That is up to four round trips, and over 200 ms all of it counted as unexplained.

## Options

| Option | Verdict |
|---|---|
| A higher fixed limit | Weakens the flags of every cluster at one site |
| A setting for the distance | A wrong default for those who need it |
| The round trips of the opening itself | A pause would explain itself |
| The minimum of all requests to a peer | A peer that only gets long polls would look distant |
| **The minimum of 30 probes for each other zone** | Chosen. One probe a second, and none in a cluster with one zone |

The primary applies the distance before it logs the answer, so no record or message changed. The distance counts as at most 200 ms.
In four runs of the benchmark's show on commit 64b4bced, 0 of 40 honest winners were flagged and 0 were verified. The runs share a seed, so they repeat ten questions.
Two more runs timed out on a contended host. The 9 of 12 above had a client that under-reports, which this show lacks, so only `ZoneDistanceTest` compares equal inputs.

The cost: in a show, a second token in the first room gains the real spread of the prompts without a flag. It never gives a verified win, because verification still counts the whole delay.
For the same reason, close wins of a show over regions are rarely verified. Reading the parts' clocks ahead of the opening would remove one round trip; it was not built.

## The wait

The median wait of rooms grew by 67 ms, of which a commit to the nearest region explains 40 to 60. The change itself moved no wait: the p99 over regions was 1,955 to 1,975 ms before it, and 1,957 to 1,976 ms after.

## A room's zone

`primary_zone` only filters the shards for a new room, so nothing is stored. An unknown zone is no error, because the map drops the members of a lost zone once their replicas are rebuilt, and
hosts must still create rooms then.
