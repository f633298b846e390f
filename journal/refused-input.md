# A job that the store will not serve

*This still holds.*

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

## Damaged input
A pack that was missing or damaged was at first no refusal, since one such pack would stop the rest of its job for good. That was the wrong way round: with a job's packs overwritten,
a rerun spent 1,800 reads, accepted nothing and said "running". Budget never comes back, and a blob can. It now stops the job as a refusal does, and four workers spent 4 reads of 1,000.

- A missing module counts only if it is the manifest's, or any machine could stop a job by asking for one that it made up.
- A deleted job's reads never succeed, so a placer forgets a job that no machine has asked for in two minutes.
- Placers overwrote modules and manifests to mend them, which needed the right to overwrite packs. They now only create, and their policy demands `If-None-Match`.
- A pack that is forged with correct checksums is not seen by a placer, which has no keys. Only that policy guards against it.

## Missing or forbidden
Amazon answers 403 for a missing key unless the caller may list the bucket, and a placer should not list the ledgers' keys. So a refused read is followed by
a listing of that one key, which a policy can allow by prefix. The listing's error also has a body, where one to `HEAD` has none, and that is how an expired token gets its name.
