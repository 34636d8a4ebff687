# `torc join --gateway --link-mbit` wrote settings with which no gateway starts

**Found by** a model testing the operator's tools at 6ae10142. It also shows at 363cd6d6.

A gateway has no such setting, and the flag was missing from those that `--gateway` refuses. It is refused now, before anything is written. The test is `join_refuses_the_limits_that_a_gateway_does_not_have`.
