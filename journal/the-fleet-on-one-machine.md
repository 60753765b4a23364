# The whole fleet on one machine

## The problem

A load of 40,000 clients needed 69 cores, 840 GB of store and ten machines' worth of open files, and reading its feeds back took over an hour. So no run of the whole fleet had a checker's verdict.

## The store drops what it can make again

A client's frame follows from its number, its stream, a range and one time, which take 48 bytes with the frame's place. The stand-in for S3 searches each object for frames, makes each again, and drops it only if every byte agrees. So it can't hide a node's mistake: wrong bytes are kept, and come back.

The first plan was to check only the objects under `uploads/`. But an upload of under 16 KiB goes into its slot's body, and on a slow link nearly all do. Searching every object for a frame's first six bytes covers slots and stripes too, and knows nothing of their layout.

The first plan for the checker was to trust a dropped frame's 48 bytes. Making the frames again and checking the log's own digest takes one path for kept and dropped bytes alike, so it does that. It has its own reader of slots and of the chain, and shares the type of an op with the nodes.

The pool has 8,192 vectors, in blocks of eight that are packed beforehand. Vectors therefore repeat, and one swapped block in 1,024 would pass. Keys and payloads still tell captures apart.

## The driver

These are single runs of 500 clients on two nodes, side by side, on a VM of 32 cores with a load average of 120 to 150. The nodes' own figure shows how much that inflates them: it is about 40 on a quiet machine. A GB is of confirmed uploads, and the clients download as much again while they catch up.

| Driver | Driver's s/GB | Nodes' s/GB | KB a client |
| --- | ---: | ---: | ---: |
| A packed pool, vectored writes, and a thread that wakes every 10 ms; catching up | 40 | 83 | 555 |
| The same without hyper, and with a task for each direction; catching up | 32 | 64 | 373 |
| The last, with next to nothing to download | 20 | 57 | 329 |
| The last but one, with packets of 1,400 bytes | 52 | 106 | 371 |

**The targets of 12 s and 150 KB are not shown.** The first three changes were not measured apart, and the noise is as large as the second row's gain in time. Its gain in memory is clear.

Making frames fell from over a quarter of the driver's time to about 5%. The rest is flat: the kernel has 25%, the runtime 13%, the tablet's sync 9%, the allocator 8% and TLS 13%. That profile is of the first row.

By heaptrack, a client of the first row held this:

| What | KB | |
| --- | ---: | --- |
| The sync's unanswered uploads | 100 | stays |
| The sync's futures for downloads | 60 | stays |
| hyper's buffers, channels and tasks | 82 | gone |
| The radio's read buffers, and others that grow | 22 | a read now keeps only its bytes |
| A table for TLS sessions of 32 hosts | 15 | now sized for the hosts that there are |
| rustls's buffers | 40 | stays |

So the tablet's own sync takes more than the whole target. Going lower needs changes there: letting go of an upload's bytes once they are sent, and boxing the large branches of a download.

## Several processes

The first process starts the nodes, and then copies of itself. They meet through files, since the barrier that goes through the cloud fails when that is overloaded. Five files for a client was a wrong guess: late nodes brought the mean to 4.9, so a process now has ten for each.

On the same crowded machine, 2,400 clients at 64 kbps all drained after three of six nodes were lost, and the checker passed on every log and feed. A run of 40,000 clients in 300 regions of 100 vectors took 20 processes and 12 GB, and 96 s to set up. It got about eight cores, spent its 45 s on handshakes, and confirmed next to nothing. So it shows that the processes, files and ports suffice for that, and no more.

## What it found

The first test hung in a real tablet's last sync. The tablet's check for conflicts lacked the field that marks a tablet as new enough, and the cloud told it to upgrade.
