# A witness that showed a rollback was overwritten

A model that tested the witness found two ways, before any release had them.

| what happened | cause | now |
|---|---|---|
| A cluster went back to before its first witness, and was restarted five times. Naming that witness again succeeded, and the lost history was gone | A mark was replaced if its position was earlier, and elections soon raise a term past it | A mark that a leader wrote under a choice which the cluster does not know refuses the change. A seed has the present choice's number, so a change that failed can still be repeated |
| A witness was dropped while it was down, and was released as it returned. The true disks and store were then refused | Nothing waited for the doubt to be settled | It is released only once the operator has vouched |

The second has a cost: until then, ledgers that go back to its time would believe it. Nothing is dealt in that time.

The tests are in `internal/lab/sim/forgotten_witness_test.go`.
