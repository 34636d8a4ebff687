# Tallgrass at its full size

## The questions

1. Does a bulk load, and then traffic, a restart, a repair, the audit and `torc verify`, work at 19 GB a node under donors' limits, and how long does each take?
   One machine's disk does not hold 15 such nodes. The answer sets the timetable of the third question.
2. Does a real power cut of every machine lose anything, if it falls inside a copy, a bulk load or `torc recover`? Only separate machines drop their unsynced writes. Three and a generator are enough.
3. With 40 million articles and 1.5 TB on 400 donors' machines, what share of peak is on time under churn, and while a site is lost? How long do the load and a repair take, and what causes the misses?
   A machine's disk holds one full node, so this takes 400.
