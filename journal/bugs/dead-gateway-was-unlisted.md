# The manual's list for Prometheus dropped a dead gateway

**Who found it.** A model following the manual at 3df282f5.

**How it showed.** `torc status` stops listing a gateway as soon as it dies. So the hourly command took it off the list of targets, which ended `TorcGatewayDown` or kept it from firing.

**The cause.** The ring keeps no record of gateways, on purpose, since they come and go with their applications. The manual's command relied on one.

**The fix.** The command keeps the gateways of the previous list. It also leaves that list alone if `torc status` fails, where it used to empty it. Having nodes remember gateways was rejected, since they could not tell one that is gone for good from one that is down either.

**The cost.** A gateway that is taken out of service has to be deleted from the file.

**The test** is the end of `prometheus_as_the_manual_sets_it_up_sees_the_requests_of_a_gateway`, which runs the manual's command.
