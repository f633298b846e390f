package function

// TakesExtracted reports whether a function declares that it reads mail and native files as a person does, and not their bytes.
func TakesExtracted(program Program) bool {
	p, _ := program.(moduleProgram)
	return p.description.Extracted
}

// TakesEitherForm reports whether a function may be given raw mail, or extracted text. Only the built-in one may.
func TakesEitherForm(program Program) bool {
	_, isBuiltIn := program.(builtIn)
	return isBuiltIn
}
