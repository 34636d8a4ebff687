# A short manual

**The problem.** At `1fdf7a96` the documents had 91,229 words, by `git ls-files ':(glob)*.md' 'docs/*.md' | xargs cat | wc -w`. Known issues
took 62% of the README, in words that it had not explained, and 47 of its lines sent the reader to this journal for the facts. The changelog listed
about 200 fixes to a version that was never released.

**What was done.** Each page was written anew from the old ones, and not trimmed. The 90 promises were copied by a script, so their words are unchanged,
and only the column of sources went. Of the 39 known issues, the eight that no store could mend became limits, and five became differences from etcd or
notes on operating. The rest are rows of one table, with their tests. The lists of [unexplained runs](../bugs/unexplained.md), [misses of speed](misses-of-speed.md)
and [etcd's failing tests](etcd-suites-run.md) are records of past runs, and moved here whole.

**What went.** The unreleased fixes, the walks of a read, a scan and a watch through the code, most diagrams and console transcripts, the timers that
the code names, and the rules for recoveries and rival groups, which were about to be replaced. All of them are still in `1fdf7a96`.

**A wrong guess.** The budget looked tight, but the first draft came to 30,816 words, and had lost facts that users need. It no longer said that a plain
put is unsafe to repeat, or that the originals of copied folders must never start again. A second comparison with the old pages, and with the open ends
in this journal, brought those back.

**Credits.** This journal used to credit people, but all the work was done by models. Its entries now say how a bug was found, or nothing where that was not recorded.

**Keeping it true.** `scripts/check-docs` fails on a broken link or anchor, and on a quoted path or test that does not exist. It checks only the links of
this journal, whose entries name the code of their time. It cannot tell whether a sentence is still true.
