# A retired node in a container joined again at once

**Who found it.** A model reading the manual at 3df282f5.

**How it would show.** The manual's `docker run` has `--restart unless-stopped`. A retired node exits with 0, so Docker starts it again, and it joins as a new node. It was not seen, since no container engine was at hand.

**The fix.** The image's entry point is a script that runs the node. If that ends by itself with a code after which `deploy/torc.service` leaves it stopped, the script waits until the container is stopped. `--restart on-failure` was rejected, because Docker does not start such a container after a reboot.

**The cost.** A shell in the container.

**The test** is `a_container_outlasts_its_retired_node_so_that_it_is_not_restarted`. It runs the script with a real node, but without a container.
