# Do five full cells keep every promise as one service?

**The question**, which only separate machines can answer: do five cells of 4,000 rooms keep every promise of `peak.yaml` as one service, while 2,000 rooms
lose their relay and then their mixer? One machine of 32 cores carries about 2,300 such rooms, lab included.

We run one cell first, on the fewest machines that carry it, and mend what that shows. Then we run the whole, at most three times.
