# A renewal from a fast clock stopped the ring

A model testing certificates at 3df282f5 renewed from a computer whose clock was two days ahead. Every node took up a certificate that had not begun, and within ten seconds none served. No later renewal mended it, since the longest certificate always won.

A certificate began a day before its signer's present. That date protects nothing in torc: nobody signs in advance. So every certificate now begins in the year 2000, which also covers clients, successors and a node whose own clock is slow. To copy the date of the renewed certificate, as the report proposed, would have mended only renewals.

Release 0.2.0 may have signed such certificates already. So a node and the authority both pass over one that has not begun.

`what_the_authority_signs_under_a_fast_clock_is_good_at_once` and `a_renewal_that_has_not_begun_is_passed_over_and_signed_anew` show it.

The first fix harmed nodes that boot with a slow clock, as a model testing it showed. One kept an expired certificate of 0.2.0 after its clock was set, and one for which no certificate had begun exited. A node now starts with such a certificate, and reads its invitation again every two seconds while its own is not valid. No test in the repository has that scene.
