# A job that the store will not serve

With every read of one job's packs answered `SlowDown`, the job stayed "running" with no reason. The ledger's own probe of the store passed,
so it went on dealing keys, each charged, for records that could not come.

## Who says so
| option | verdict |
|---|---|
| machines report it | Not built. Any owner could stop any job. |
| the ledger reads a pack itself | Not built. It has other credentials, so it cannot see a placer's policy or a throttle on its requests. |
| any placer's word stops the job | Not built. One broken placer would stop it for all. |
| a placer's word stops only the asks that it forwards | Chosen. It could have dropped those anyway. The list rides in its ping, so a new leader has it within 250 ms. |

The policy's clocks do not stop on that word, or a placer and one machine could hold a task for ever.

## Stopping the deal was not the gain
`drills/store-throttled.json` refuses every pack for 150 s, on 600 machines, while a leader and a placer die. A clean run reads each group 4 times. One run each:

| variant | reads a group | seconds |
|---|---|---|
| placers say nothing | 4.213 | 169 |
| dealing stops | 4.196 | 167 |
| dealing stops, and machines keep their tasks | 4.000 | 169 |

A machine already stopped asking a shard whose input failed. The loss came from giving its tasks back after two minutes, and until then the shard's other jobs lost that machine.
Now the placer marks a missing piece as refused. The machine keeps that task and asks for other work, which is safe since the shard holds the job back.
The placer's word lasts 10 s past the recovery, so that kept tasks are fetched before their retries are dealt.

A pack that is missing or damaged is no refusal. One such pack would stop the rest of its job for good, so its groups are still given up.

## Missing or forbidden
Amazon answers 403 for a missing key unless the caller may list the bucket, and a placer should not list the ledgers' keys. So a refused read is followed by
a listing of that one key, which a policy can allow by prefix. The listing's error also has a body, where one to `HEAD` has none, and that is how an expired token gets its name.
