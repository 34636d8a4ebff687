# Older invitations that had been edited stopped working

A model testing the upgrade from disk format 10 at 363cd6d6 found this. With a note beside its `site` line, a node did not start. With that line at the end of the file, it moved to the site `default`.

The rule that keeps a mail's text out of an invitation was too strict for those with unsigned terms. Unknown lines are now ignored, as the old release did. A `site` line that directly follows the last block counts if there is no other.
After a blank line it does not, since it cannot be told from a signature such as "site manager".

The test is `an_invitation_with_unsigned_terms_may_have_been_edited_by_hand`. It costs nothing.
