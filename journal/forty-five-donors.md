# Forty-five donors of full size

## The questions

1. With standing queues, reads that ask five, crowding and the faster copies, do 45 nodes of 19 GB keep 99.9% on time at their share of peak, with TLS, packets of 1,500 bytes and a death? What happens at twice that?
2. Where does a node's time go then, and how long does a repair take?
3. How fast can a load go without caps, and how much does one gateway's machine carry? Those two set the timetable of a run on 400.

One machine's disk holds four such nodes at most, so its caches and repairs say little. Forty-five is the size of the two earlier trials, and the least at which each node has about as many peers in its groups as it has seats.
