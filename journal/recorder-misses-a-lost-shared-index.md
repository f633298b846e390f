# The recorder's checker does not know a shared index

A model that checked records against the promises ran seed 9304, and "no hard error" failed once: a submit was refused with
"the blob store has lost that index".

The refusal was true. During that upload a fault took the job's `slots/data-indexes-0`, its `data-copy`, and the index in the shared
copy. `explains_refusal` allows this message after a loss, but looks only for keys with `/data-indexes/`, which data of several
parts does not have.

The checker is unchanged, so such a run still fails. The better cure is in the product: a submit has the index at hand, and could
send it again, as it does a lost manifest. That has not been tried.
