package function

// Some records grow with their documents, as a vector for each window does. Room for the longest would be nearly all
// padding, and a length that varies would show how many there are. So such a result is padded by the length of its
// sealed group, which everybody who sees the result has seen already. See journal/windows.md.

func (p moduleProgram) followsInput() bool {
	return p.spec.Varies && p.description.BytesPerInputByte > 0
}

// FollowsInput reports whether a function's results depend on ForInput.
func FollowsInput(program Program) bool {
	p, _ := program.(moduleProgram)
	return p.followsInput()
}

// ForInput returns the function for one group, whose sealed record has this length. Without that it has room for the longest records.
func ForInput(program Program, recordBytes int) Program {
	if p, isModule := program.(moduleProgram); isModule {
		p.inputBytes = recordBytes
		return p
	}
	return program
}

// resultSize is the most that a group's records may take.
func (p moduleProgram) resultSize(docs int) int {
	most := p.spec.ResultSize(docs)
	if !p.followsInput() || p.inputBytes == 0 {
		return most
	}
	base := p.spec
	base.ResultBytes = max(1, min(p.description.BaseBytes, base.ResultBytes))
	room := int64(base.ResultSize(docs)) + int64(p.description.BytesPerInputByte)*int64(p.inputBytes)
	return p.spec.PaddedSize(docs, int(min(room, int64(most))))
}
