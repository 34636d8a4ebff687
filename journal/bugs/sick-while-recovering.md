# A weak node fell sick after it had shed enough

**Who found it.** A model whose change to the calls gave `a_node_that_is_slow_with_more_than_a_third_of_a_share_keeps_what_it_can_carry` other dice. At 3df282f5 that story failed with one of three other salts.

**How it showed.** The node was down to what it could carry after 95 s, fell sick at about 125 s all the same, and was emptied.

**The cause.** Its share of late packets is a moving average, which takes half a minute to fade. That time counted towards the two minutes after which a slow node is sick.

**The fix.** A node does not fall sick while that average is merely fading. If its trouble comes back, it does so at once. The story passes unchanged, and `a_node_that_is_recovering_falls_sick_only_if_its_trouble_comes_back` has the rule.

**What is left.** The capacity still falls during that half minute, so the node keeps a tenth of a share where it could carry a third.
