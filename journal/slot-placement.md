# Placing slots by size and load

## Problem

A resize gave every shard the same number of slots. Hash tags make slots very unequal, and one resize left both busy slots and 98.5% of the keys on a single shard.
An operator could isolate a slot, but the next resize undid that unless it was told to keep the shard.

## Measuring

| Quantity | Option | Outcome |
|---|---|---|
| Size | A counter for each slot | Not built. Every store and every loaded record would compute a CRC-16 on five replicas, for a figure that is read a few times a year |
| Size | A pass over all records | Not built. It takes time in proportion to the data, on the event loop |
| Size | **One cell from each stratum of each size class** | Cells have no gaps, so this needs no state. 32,768 samples in 32 steps, whatever the size. Large values and small shards are counted exactly |
| Load | **The samples that already find hot keys** | No further cost on any request. They cover 10 s at most |

The sampled size omits request IDs. They grow with a slot's writes, which the load includes.
A write counts as 20 reads: a debit takes about 300 us of CPU time over all processes, and we assume 15 us for a read with its share of the kernel.

At peak an ordinary slot gets four samples of load, so its estimate is mostly noise. A planner that believed it would move slots at every run.
A node therefore reports only values with 16 samples, and the planner treats every slot below twice the mean as equal. A cluster without such outliers gets exactly the former plan: 64 moves from 64 to 80 shards, and the same ranges after the way back.

## Choosing

The planner lowers the sum of the squares of each shard's shares of size and load. Heavy slots go first, each to the shard that has least of the same resource, unless it fits where it is. Light slots then fill the shards to one level.

Our first idea was one weight, size plus load. With 32 slots that carry all the load on 64 shards, that leaves those slots alone on their shards and doubles the memory of the others, for no gain.
A heavy slot now counts only in the direction of the light slots' own shares, because those can make up for nothing else.

The table gives the highest shard divided by a lower bound, which is the mean or the highest single slot. The inputs are the seeded clusters of `TestSkewedSlotsEndNearTheLowerBoundAndStayThere`, with Zipf sizes and loads.

| A slot is heavy from this part of a mean shard | Clusters | Size: mean, worst | Load: mean, worst |
|---|---|---|---|
| 1/8 | The first 26 | 1.15, 1.42 | 1.16, 1.64 |
| 1/32 | The first 26 | 1.14, 1.40 | 1.15, 1.61 |
| **1/64** | All 40 | 1.10, 1.40 | 1.11, 1.56 |

The first two runs ended at the test's limit of 1.6, so the means are not comparable with the third. The bound ignores that a shard with one very busy slot must either take more load or hold less data.
A second rebalance moved nothing in any of the 40.

We had overlooked the fixed cost of a move. Under the benchmark's Zipf load, that planner made 158 to 200 moves from 64 to 80 shards, most of them below 0.5 MiB.
It now undoes small moves while no shard ends more than a tenth of the mean from its plan. That raised the mean of the worse ratio in the 40 clusters to 1.17, and left the worst at 1.56. For a model of that Zipf load:

| Heavy from | Moves to 80 shards, and back | Largest of the 80, over the mean |
|---|---|---|
| **1/64** | 96, 95 | 1.14 |
| 1/16 | 79, 88 | 1.26 |
| 1/8 | 70, 77 | 1.26 |

At 1.26 the largest shard would be no smaller than before the resize.

One run on a busy host had 6 x 3 nodes, the Go client, 30,000 reads and 1,500 debits a second, and six keys with 60% of them. Two of those keys shared a shard.
`shard top` took 56 ms. `shard rebalance` took 1.3 s, and lowered the busiest shard from 8,600 to 5,450 reads/s. No request failed, and no answer was wrong.

## Leaders

The preferred leaders were even by count. A local search now exchanges two of them, or moves one to a machine that has fewer, while that takes a tenth off the busier machine. Counts become no less even, so later plans keep the result.
It runs only on command. `--keep-leaders` turns it off for leaders that were placed on purpose, at the price that busy leaders may share a machine.

## Isolation

The document stores the isolated slots, not the shards: shards are numbered without gaps, so a shrink must be able to renumber one.
Deducing isolation from a shard's few slots would need no field, but would also pin a slot that the planner itself had left alone, after it had cooled.
