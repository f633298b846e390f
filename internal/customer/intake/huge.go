package intake

// HasHuge reports whether a document is so large that each copy of it in memory counts.
func (in *Input) HasHuge() bool { return in.Largest() >= hugeBytes }
