# The worker follows its host's sessions, zone and proxy

*This still holds.*

## Priority

Linux shares a core between sessions or cgroups first, so at nice 10 a worker in its own session took 56 to 70% of a core that another program wanted.

| option | |
|---|---|
| Always lower the session | It would slow the volunteer's own programs in that session, also after the worker ends |
| Start a new session | A shell's job leads its process group and may not, and Ctrl-C would no longer reach it |
| Lower the session if the worker leads it, or is the command that its terminal waits for, and restore it at the end | Chosen. The systemd unit sets `CPUWeight` |

A session's weight is spread over its busy cores. Beside one that also ran a cluster, the worker still took about 20% with its own at nice 10 or 13, so it is 15.
Beside a session with hundreds of busy threads it took 51% at nice 10.

A worker that is killed or suspended leaves its terminal at that weight. One that runs in the background of a shared session lowers only its threads.
In a container or another unit, the weight is for whoever starts it to set.

## Time zone

Go reads the zone once, so `--hours` stayed in the zone of the start. Each check now reads the zone's file again, or on Windows asks for the offset. That part has only been compiled.

## `NO_PROXY`

`proxy.PerHost` knows neither `*` nor ports, and takes a domain for one host. `httpproxy` now decides, as it does for the blob store.
It exempts all of loopback, where the drills and tunnels need a local proxy to be used. So for loopback the entries are compared directly.
