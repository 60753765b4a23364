# What a rebuild spends its time on

## Problem

From a bundle to full search speed took 212 processor seconds, and the target is 30. In a profile of 2M text, 58 s went on routing rows through every
branch: a cluster's rows were routed for as long as any of their leaves lay outside its neighbourhood, and on text one always does.

## Options

One core of a busy machine. The seconds include a few for the queries. Recall is at a fixed budget of 100,000 codes, and good to about 0.003:

| Rebuild | Word | Misspelt note | Fault note | Seconds |
| --- | --- | --- | --- | --- |
| 0.1.0: five rounds, nearly every row routed | 0.973 | 0.961 | 0.970 | about 120 |
| three rounds, and both copies by matrix products with the cluster's 448 nearest centroids | 0.964 | 0.938 | 0.952 | 36 |
| … with eight rounds | 0.966 | 0.943 | 0.962 | 50 |
| … with three, and 2,000 centroids in the last | 0.970 | 0.954 | 0.968 | 50 |
| three rounds, and in the last each row looks through its own 16 nearest branches | 0.970 | 0.952 | 0.968 | 51 |
| … with one round | 0.967 | 0.953 | 0.964 | 49 |
| … with three, through every branch | 0.971 | 0.957 | 0.965 | 71 |
| … and with a spilled copy for nearly every row (24 MB more) | 0.975 | 0.959 | 0.968 | 72 |

I had guessed that the rounds of k-means mattered, and that a cluster's neighbourhood would do for the last. It is the other way round. The spilled copy
that helps a typed query lies in a leaf about another topic, which is not near the row's cluster.

So a rebuild has two quick rounds, and a last in which each row looks through 20 branches. Rows are routed in full only while that finds them leaves that
are 15% nearer, which is what the scattered rows of a small topic gain.

That is still over the target. What would meet it is to ship each row's two leaves in the bundle, 11 MB with the centroids, and leave the tablet only the
writing of the leaves. That is not built.
