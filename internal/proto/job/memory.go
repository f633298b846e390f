package job

const (
	// A reservation has room for those parts, and for results of about 40 bytes with their seals.
	reservedForJob   = 256 << 10
	reservedForCheck = 128
)

// Reservation is the memory that a ledger sets aside for a job on these terms. How large its results will be is not known yet.
func (t Terms) Reservation() int64 {
	return reservedForJob + int64(t.Groups)*int64(t.Checks)*reservedForCheck
}
