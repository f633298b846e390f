package exchange

// A Failure says why an attempt gave no result. It is a code and not text, so that it cannot carry a document out.
type Failure uint8

// The failures. Machines report all but Disagreed, which only the ledger concludes.
const (
	NoFailure Failure = iota
	Crashed
	TimeLimit
	MemoryLimit
	ResultTooLarge
	BadOutput
	BadInput
	// Disowned gives a task back untried, as a machine does when it leaves or has a fault of its own.
	Disowned
	Disagreed
	// NoRoom gives a task back untried, because this machine lacks the memory for it.
	NoRoom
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
	Disowned:       "machines took the task and never finished it, or could not get its input (placers' logs name a damaged pack)",
	Disagreed:      "owners disagree on the result, so the function may not be deterministic",
	NoRoom:         "machines lacked the memory for the task (see --function-memory)",
}

// Untried reports whether the task was given back without being run.
func (f Failure) Untried() bool { return f == Disowned || f == NoRoom }

func (f Failure) String() string {
	if f >= FailureKinds {
		return "unknown failure"
	}
	return failureWords[f]
}
