# A bare majority does not wait for its turn

**The problem.** When a site goes, nearly every group wants a thin member, and stewards spread those changes over 12 s so as not to disturb clients. Groups that had two seats at that site
have a bare majority meanwhile. If one more machine dies then, and the site comes back from a power cut, the group needs `torc recover`. A script on 15 real processes showed it, with a crash five seconds after the cut.

**The change.** A group with no vote to spare makes its offer at once. Its second thin seat, the seats of groups that still have four voters, and all returns keep to the pace.

**The model** now has outages of sites (`--site-outages`). It lets a thin seat crowd a site while another is dark, as the protocol does, and makes no bulk copy for an outage.
