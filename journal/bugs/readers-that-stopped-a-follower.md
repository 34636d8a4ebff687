# A reader's unread streams stopped the following backup

**Who found it.** Two models at 363cd6d6, one testing backups and one testing guards.

**How it showed.** A read-only client opened 16 streams of pages at each node, and read none. The follower was refused everywhere, and saved nothing.

**The cause.** All clients and all kinds of stream shared 16 places, without a limit of time.

**The fix.** Followers' calls have 16 places of their own. When either kind has none free, the client with the most loses one, if that has been idle for five seconds or the client has two more than the asker.
Its connection is closed. Merely ending the stream would have left its frames in the connection's buffer, where nothing counts them. A fixed timeout would have cut off slow links while nobody else wanted a place.

**The tests** are `a_reader_that_leaves_its_streams_unread_does_not_stop_a_follower` and `a_client_keeps_only_its_share_and_only_while_it_reads`.

**The cost.** A node may hold the frames of 32 streams, and not 16.
