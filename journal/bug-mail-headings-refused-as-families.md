# Columns of senders and recipients such as "X-From" or "Copy To" are refused as families

**Open.** Found by a model that tried to break the fixes for kept families and headings. No fix has been tried. Its script is in `internal/lab/knownbugs/testdata/client`.

A mail export with no families has addresses under `X-From` or `X-To` (the Enron corpus), `Copy To`, `Copied To`, `header_from`, `envelope_from` or `Fax To`. `try` exits with 2: "looks like families". The harm is small, since the message names `--no-families`. `7781b03` and the parent of 91b2af1 read each. `5ecd612` refused them too.

- **Promise:** docs/inputs.md: not refused if "a whole word of its name says that it holds something else, such as ... people".
- **Cause:** 91b2af1, `internal/customer/intake/headings.go`: "to" and "from" no longer count at a heading's end, and the list of usual headings lacks these. The journal gives only "remote_host" as the cost.
- **Repeats:** Always. The control, with the heading `From`, is read.
- **Right:** They are read.
