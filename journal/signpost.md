# Finding ledgers that have all been replaced

*This still holds.*

A placer keeps nothing on disk, and a ledger may lose its disk. Both then start from the ledgers in their config. Once those had all been replaced, neither found the cluster.

| option | verdict |
|---|---|
| tell the operator to keep configs current | The manual did, for placers. It fails long after the mistake, at a restart |
| rewrite the config | Configs may be read-only or shared, and the copy in a safe place would stay old |
| ledgers dial the placers that they know | A new placer, from a copied folder, is not known |
| **the directory's leader lists the ledgers in the blob store** | Built. Every server has the store already. It is written only when the list changes |

The list is a hint, and TLS still decides who is a ledger. It is read only when no known ledger answers, so that a rehearsed restore on the real store cannot draw placers away from a cluster that works.
A ledger with an empty disk opens no replica until a peer or the store has answered, or it would seed them with members that are gone.
