# A million machines, on separate hosts

## The question
Do one directory, and every placer's link to every shard, carry a million connected machines, through a power cut of every server and the loss of a zone?

One host cannot say. A process there may have 20,000 open files, and `real-work`, which is a 25th of the load, takes ten of its 32 cores.
Nor can one host cut a disk's power, or lose a zone in silence.

`real-work` now passes its checks on one host, in 399 s on an online floor of 329. So the first run is a quarter of `real-work-million`, on 67 hosts with 312 cores.
It should show what each role's processors do, and from that the fewest hosts for the whole.
