# Fewer waits for one client

## The problem

Beside etcd on five nodes of one machine, one client of `5a8072a8` waited 4.6 times as long for a put and 23 times as long for a watch event. Most of that was waiting on purpose: nodes rested to gather input, feeds paused after each event, and the sequencer sent lists every 2 ms.
