# The whole fleet's shift change

## The question for many machines

One idle machine of 32 cores is full at 15,000 light clients, with their six nodes and a stand-in for the store. It can't say whether
six nodes of 8 cores carry 40,000 TLS clients through the loss of one, whether three do with none lost, or whether a real store takes
0.9 GB/s from them. The smallest cluster that can has the six nodes, a gateway for each, eight disks for 130 GB, and eight drivers.
