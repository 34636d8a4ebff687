# `torc verify` left out healthy replicas of an idle ring

**Found** by a model testing the operator's tools at 9c0982de, in one of ten runs on twelve nodes.

**Cause**, from reading. A member of a quiescent segment runs anti-entropy only for a gain of ten seconds. The others raise their ceilings, and so their closed timestamps, only until they have resolved the last activity themselves. A member whose last round had ended just before it could then wait for ever. That would also keep the group's last tombstones.

**Fix.** A member that is twenty seconds behind takes any gain.

**Test.** `a_small_gain_is_taken_in_the_end_if_the_others_stand_still`, which covers only the rule.
