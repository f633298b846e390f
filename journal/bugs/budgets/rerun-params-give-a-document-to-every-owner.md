# A rerun's parameters gave a document to every owner

**Found by** a model that checked the manual's caveats on real processes.

**How it showed.** A prompt with one of 2,000 documents in it went to 10 owners of 10.

**Cause.** A rerun checked only the folder's sample of 64 groups.

**Fix.** An upload's folder has an imprint of every document: 16 bits for each 40 letters. Any 200 letters cover four of those in a row, which are 64 bits. A whole document of 32 to 199 letters now counts too, in `submit` as well. Without an imprint the job's list is searched, and without that the rerun is refused.

**Test.** `TestARerunsParametersAreHeldToEveryDocument`.

**Cost.** One more pass over the input, and a twentieth of its letters on disk. A rerun may refuse a quotation from 160 letters on. An earlier release's upload has no imprint: `earlier-uploads-rerun-may-quote-a-part`.
