package keys

// Slice returns the secret of one of a job's slices. The first slice's is the job's own, as is that of a job in one piece.
func (s JobSecret) Slice(index int) JobSecret {
	if index == 0 {
		return s
	}
	return newDeriver(s).derive(purposeSlice, uint32(index), nil)
}
