package api

// AnyLedgerHeader marks a call whose reply is megabytes, and which any ledger can fetch. A placer spreads those.
const AnyLedgerHeader = "Capline-Any-Ledger"

// A pageRequest tells whether it is such a call. A first page is not, since most jobs have no other, and the directory's leader answers it in fewer steps.
type pageRequest interface{ forAnyLedger() bool }

func (r ResultsRequest) forAnyLedger() bool  { return r.From.Index() > 0 }
func (r SettledRequest) forAnyLedger() bool  { return r.After != Position{} && !r.Partial }
func (r RecordsRequest) forAnyLedger() bool  { return r.From > 0 }
func (r SegmentsRequest) forAnyLedger() bool { return true }
