# Commits that a segment cannot confirm

## The problem

A transaction's record is closed when a majority of every segment has its outcome. Records are forgotten by one rising
timestamp for each anchor, which cannot pass an open record. So one commit whose other segment had lost its majority kept
every later record of a healthy anchor on disk, and each catch-up there had to fetch them all. The tests of stranded segments
looked at answers and at the healed ring, never at what piled up in between.

## Options

| option | |
|---|---|
| Let the timestamp pass open records, and keep those. | A recovery that hears "forgotten" from some managers and "accepted" from others cannot tell whether that value was chosen. |
| Give the timestamp a list of exceptions. | Sound, but the list would travel in every heartbeat, and have to be combined when segments merge. |
| Let each manager keep the commit by itself, once it knows the outcome. | A recovery can choose the value at managers who had already reported their floor. Only one would then have it. |
| **A majority logs the commit in a record of its own, and then the ordinary records are closed.** | It is one more fact that a majority knows, and is inherited like the others. Nothing changes for a commit that is confirmed within five seconds. |

Each manager that has such a record announces the commit until every segment has confirmed it, and then deletes its own copy.
Their number is bounded by the commits that were in flight when the segment lost its majority. A recovery now believes
"forgotten" only from a majority, since one of any majority has the record.

## The wrong guess

The first version answered "closed" from a retained record at any time. Whoever hears "closed" closes the other managers'
records as well. So one manager that alone had retained the commit could end all the others' records, and with that manager
gone, the stranded segment dropped an acknowledged write. All stories and the seeds of the test suite passed. A hostile reading found it within
the hour. A retained record now answers only below the timestamp that would otherwise say "forgotten".

The exhaustive model of a commit has both rules, and refutes each shortcut. Retention together with a handoff is too
large for it, and is covered by a story and by the seeds' `stranding` fault.
