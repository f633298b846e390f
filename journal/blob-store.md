# What "Put is durable and atomic" took

*This still holds.*

One contract suite runs against the folder and against SeaweedFS, since a placer must not care which it has.

## A dropped upload looked complete
minio-go treats `io.ErrUnexpectedEOF` from its source as the end of an upload of unknown size. That is the very error of an HTTP body
whose connection dropped, so a customer's half-sent pack would have been stored and confirmed. With a known size it also ignores
whatever follows that many bytes. Both stores now read through one guard (`upload.go`) that wraps the source's errors and withholds
the last byte of a source that is too long. The suite then found that the library reports a failed source as "connection closed by
foreign host", which blames the store; the guard's own error now comes first.

Its default part size for an unknown length is over 500 MiB of buffer for each upload. It is set to 16 MiB.

## The folder syncs every level
Syncing only the folders that a Put creates is not enough: a second Put can find a folder that the first has made and not yet synced,
and confirm a blob that a power cut then takes. Every Put syncs each folder up to the root. `strace` shows the order: file, rename,
folder, parent.

## A write made the folder again
Servers check the cluster's identity before each write, so that they make no store of their own. A write that had passed that check still made its folders from the top.
When a storm moved the store away at that moment, a new folder stood in its place, and the true one could not be put back. It took a load of 400 to hit that gap.
Checking again would only narrow it. A process that has once seen the root now makes only folders inside it, one at a time, which fails if the root has gone.

## SeaweedFS does not sync
Under `strace`, SeaweedFS 4.18 made no `fsync` or `fdatasync` call for 20 acknowledged uploads of 100 KB. One attempt with
`fs.configure -fsync` on the bucket showed none either. The S3 protocol has no way to ask, so the docs say that durability there is
the store's, and that one SeaweedFS server is for trials.

A fresh server also stalls its second write until 15 s after it starts, waiting for volume servers to join. Asking for one volume in
place of seven did not help, so the tests wait it out.

## Prefixes are whole segments
With S3's plain string prefixes, deleting `jobs/1` would also delete `jobs/10`. Here it cannot, and the empty prefix cannot be deleted.
