# Amazon's configuration comes from Amazon's library

*This still holds.*

**Problem.** Capline read `~/.aws` itself, and each round of testing found a setting that it lacked. Two of the last four made it read another store's bucket than Amazon's command would:
`endpoint_url` in the credentials file, and `AWS_DEFAULT_PROFILE`. It also ignored `ca_bundle`, and ran a `credential_process` every second.

| option | result |
|---|---|
| the S3 library's reader | cut a key at `#`, and a command at its spaces |
| our own, on an INI library | the four bugs above, and no roles |
| `aws-sdk-go-v2/config` as it is | tried once before, and dropped for the first two rows below |
| **that library, with its differences from the command made up** | chosen. Roles, web identities, SSO and `ignore_configured_endpoint_urls` come with it |

**Wrong guess:** that the library reads what the command reads. It does not.

| the library | so Capline |
|---|---|
| refuses `retry_mode = legacy`, the command's own default | gives it a private, tidied copy of such a file, which is removed at once |
| loses the first profile behind a byte order mark, and takes any indent for nesting | the same |
| drops the credentials file's `endpoint_url` if the config has the profile too | has it read that file alone as well |
| passes over a file that cannot be read, and an `AWS_DEFAULT_PROFILE` that does not exist | refuses those |
| drops a quote from each end of `"/my tools/keys" --for "my team"` | puts them back |
| assumes roles at Amazon, whatever `endpoint_url` says | aims those calls. A test found this by trying to look up Amazon's name, so the package's tests now send all but loopback to a closed port |
| falls back on the host's role | never takes that unasked |
| repeats a process's output, with its secrets, in an error | shows only the cause |

**Tests that changed.** Amazon's tools ignore `[profile default]` in a credentials file, so that case went. A role with no source was ignored and is now refused.
The library cuts a command at ` ;` even within quotes, so `TestNoCommentBeginsWithinQuotes` went: such a command fails with the shell's error.
