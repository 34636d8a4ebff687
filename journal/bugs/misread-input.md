# Five kinds of input were misread without an error

**Who found them.** Two models at 5a8072a8, one that tried users' files and one that followed the manual.

**etcd's own JSON was imported as text.** Its entries have `key` and `value` in base64, so the import made the key `YXBwL2NvbmZpZw==`. A line with a revision beside those fields is now refused, with the way to convert it.
To decode it was rejected: a script's export may have a revision and text that is valid base64, and etcd leaves out an empty value just as it does for `--keys-only`. To refuse every unknown field would turn away harmless exports.
Base64 with no field that gives it away cannot be told from text. A `lease` or `ttl` other than zero is refused too, since the key would never expire.
Of 37 variants of one file as editors and exports save it, none was misread. Eight were refused, and values keep their exact bytes.

**`torc import --from` made locks permanent**, and said so only afterwards. It counts the leased keys before it writes, so it now stops there unless it has been told to skip or to keep them. To skip them by default, as a backup does, would drop
data unasked in a move that is made once.

**An `https://` endpoint got plain text** if the command had no certificates. The parser dropped the scheme. One check of the parsed command line now covers every command, and the benchmark checks its file of endpoints whenever it reads it.
Other schemes are refused, since `grpcs://` would have had the same fate.

**A malformed `grpc-timeout` was ignored**, so the call got ten seconds. It is now refused for gRPC and JSON, streams included. Amounts beyond 32 bits had been ignored too, and are now read.

**The manual's counter totalled 0** unless its name ended in a slash, since the end of its range was made by replacing the last character. The shards now follow a `#`. With a slash, `views` would also have counted `views/today`.

**The tests** are `a_line_that_could_be_misread_is_refused`, `imports_one_revision_of_a_busy_etcd_with_its_own_certificates`, `wrong_flags`, `bad_requests_are_refused_without_effect` and the run of the manual's code.
