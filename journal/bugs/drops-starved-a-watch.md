# Many small drops starved a watch

A model testing 3df282f5 dropped a hundred folders of one key each second, between sites that were 30 to 90 ms apart. A prompt watcher got 24 deletions a second, and was cancelled as compacted on a healthy ring.

A feed learns which keys a drop has deleted by a read just before it, and made those reads one after another. It now makes up to 64 at once. Only the first may be large, so a feed holds at most one more chunk than before, and a later one that turns out large is read again in its turn. A batch also ends after a second, so that watchers hear of progress.

`a_watch_between_distant_sites_gets_through_many_drops_in_few_round_trips` shows it.
