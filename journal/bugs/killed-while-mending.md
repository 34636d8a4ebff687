# A kill while a last page was being mended lost the table

A model testing the new repair of pages on their device killed a node just after it had written a mended last page. Of ten small tables, six had the store set aside and four lost rows. Release 0.2.0 kept all ten.

A direct write covers a whole page, so the file was longer until it was cut again, and RocksDB's footer was then not at its end. A short page is now written in place, and the whole page only if the device refuses that. The moment of danger remains for a last page that cannot be read at all.

`a_readable_last_page_is_replaced_without_ever_lengthening_the_file` shows it.
