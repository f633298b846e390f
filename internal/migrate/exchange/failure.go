package exchange

// A Failure says why an attempt gave no result. It is a code and not text, so that it cannot carry a document out.
type Failure uint8

// The failures. Machines report those up to Disowned; the ledger concludes the rest.
const (
	NoFailure Failure = iota
	Crashed
	TimeLimit
	MemoryLimit
	ResultTooLarge
	BadOutput
	BadInput
	// Disowned gives a task back untried, as a machine does when it leaves or lacks the memory.
	Disowned
	Disagreed
	// FailureKinds is the number of codes.
	FailureKinds
)

var failureWords = [FailureKinds]string{
	NoFailure:      "no failure",
	Crashed:        "the function crashed or returned an error",
	TimeLimit:      "the function ran past its time limit",
	MemoryLimit:    "the function ran past its memory limit",
	ResultTooLarge: "the function's result was too large",
	BadOutput:      "the function's output was malformed",
	BadInput:       "the input could not be decoded",
	Disowned:       "machines took the task and never finished it, lacked the memory for it (see --function-memory), or could not get its input (placers' logs name a damaged pack)",
	Disagreed:      "owners disagree on the result, so the function may not be deterministic",
}

func (f Failure) String() string {
	if f >= FailureKinds {
		return "unknown failure"
	}
	return failureWords[f]
}
