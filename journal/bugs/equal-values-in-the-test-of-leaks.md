# The test of compression under TLS depended on timing

`values_that_are_alike_take_no_less_of_an_encrypted_link` began to fail in half of its runs on a busy machine. It demands that 1 MB of values put at least 2 MB into packets.

All its values were equal, and a message of one transaction has each of its strings only once, by design. So the bytes that the test counted came only from other messages, and how many of those are sent depends on timing. A batch took either about 160 KB or about 65 KB. Release 0.2.0 showed the smaller figure too, but seldom. The first guess, that two metrics were read at different moments, was wrong, although that race was real and is gone.

The values now differ in their last digits, so the prepares carry them all, and only compression could shrink them. The limits are unchanged.
