# Certificates that nobody handles

*This still holds.*

## The problem
Ledgers must admit only ledgers to Raft, and only placers to the gate. Volunteers must recognise the cluster from one pasted
string, with a clock that may be a month out. And 40,000 of them may reconnect at once.

## The choice
The authority is one Ed25519 key derived from the cluster secret, which every ledger has anyway. So a ledger certifies itself, and
certifies a placer that shows a token, with no quorum needed. Tokens pin the 32-byte public key. A certificate names a role
and no host: servers of one role are interchangeable, and addresses can change without new certificates.

Certificate files written by `init` were the alternative. They either never expire, and then a placer cannot be shut out, or
they expire on a date that the operator has forgotten.

Machines and customers ignore a certificate's dates. A stolen, expired placer key gains nothing by that, since all they send
is sealed to the ledger and a placer is not trusted in the first place. Servers do check dates, which is what ends a withdrawn token.

## The key exchange
Go prefers the hybrid X25519MLKEM768. Both ends of one handshake together, on one core of a loaded host (`BenchmarkHandshake`):

| key exchange | µs, three runs |
|---|---|
| **X25519** | 582, 463, 452 |
| X25519MLKEM768 | 810, 795, 771 |

We use X25519. The hybrid costs 70% more, and would protect little: a placer already sees all that a machine's TLS carries, and the
envelopes inside it use X25519. If recorded traffic and a future quantum computer become a concern, those envelopes are what must change first.
