# A renewed invitation took a node out of its site

**Found** by a model testing the operator's tools at 9c0982de.

**How it showed.** Two nodes were renewed by `torc authority invite NAME`, as the manual says, and restarted. They came up in the site `default`. Their real site then held a majority of 4 of 31 segments, while status said that each site could be lost.

**Cause.** The site came only from `--site` or the invitation. A node with data that had neither was given the default one.

**Fix.** A node keeps its site with its other surroundings, and stays there until a flag or an invitation names another. That also covers a forgotten `--site`. To have the authority copy the site from the last invitation would not.

**Test.** `a_node_stays_at_its_site_if_its_renewed_invitation_names_none`.

**Cost.** Going back to the default site takes `--site default`.

**The upgrade itself is the last restart at which this shows**, as a model testing upgrades at 6ae10142 found. A folder of 363cd6d6 has no record of its site, except in its views.
A node now looks there, for its present seats and then for those that it has handed over (`a_member_keeps_its_site_through_an_upgrade`).

**A spare that is in no view still comes up in the default site**, with a warning (`a_spare_keeps_its_site_through_an_upgrade` is expected to fail). Its folder has nothing to go by. The peers that have it as a witness know its site,
but take the new one as soon as they hear it, and none need run when it starts. To refuse its start, or its seats, would harm a spare that rightly is in the default site, and a ring may need it as a witness.
