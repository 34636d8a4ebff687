# A reader fenced a busy listing when the central site returned

**Who found it.** It was known from [running the stories on other seeds](lucky-stories.md).

**How it showed.** In 5 of 45 seeds, 369 to 1,975 prepares were held up by fences, although every writer had a stamp.

**The cause.** Each side has had its own sequencer, and no reader can take a cut among the writers of both. Readers allowed 1.5 s for that, but a handover is given two seconds, and theirs had begun even before it. They fenced after 1.6 to 2.4 s, when it was nearly over.

**The fix.** A reader that has met a handover waits three seconds before it fences, also if the handover has ended meanwhile. To have the replicas hurry all the former sequencer's writers, and not only the last, changed none of the five seeds.

**The test** is `a_listing_is_always_calm_when_the_central_site_returns`. It passed on 150 seeds, and runs 48.

**The cost.** Just after a handover, a reader that really needs a fence gets it up to 2.7 s later, unless a replica sees many writers without stamps.
