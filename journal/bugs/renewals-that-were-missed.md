# Renewed certificates that were not taken up

**Found by** a model testing the operator's tools at 6ae10142. The code was the same at 363cd6d6.

**A follower never read its certificate again.** Once the old one was revoked or had expired, it tried that one for five minutes, which is as long as its hold lasts. With a client's `Compact` meanwhile, the backup had a gap for good.
Every command now reads its files for each new connection, and keeps the last good ones if they are bad. Pipes are read once. The cost is three small reads for a connection. The test is `a_running_command_takes_up_its_renewed_certificate`.

**A node tried an unreadable invitation again only after a day.** It went by the file's time and size, which `chown` leaves alone, so it could expire beside a good file. It now tries every two seconds while the last try has failed, and warns no more often than before.
The test is `an_invitation_that_could_not_be_read_is_tried_again`.
