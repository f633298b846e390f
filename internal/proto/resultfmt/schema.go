package resultfmt

// A Schema is what a module says of its fields and its input for the customer's tools. No volunteer's result depends on it.
type Schema struct {
	// Types names the type of some fields: text, date, boolean, integer or number, or with an s a list of those.
	Types map[string]string `json:"types"`
	// Widths has the numbers in each vector, for a field that is a list of vectors.
	Widths map[string]int `json:"widths"`
	// Choices are the fields that hold one of a few labels. The first is the one that gives a record its label.
	Choices []Choice `json:"choices"`
	// TakesColumns tells that it reads documents with other columns, as package included joins them. It needs those in Columns.
	TakesColumns bool     `json:"takes_columns"`
	Columns      []string `json:"columns"`
}

// A Choice is a field, or the record's own "label", that holds one of Labels.
type Choice struct {
	Field  string   `json:"field"`
	Labels []string `json:"labels"`
	// Score names the field that has the probability of the label that was given, and Scores the one that has a score for each.
	Score  string `json:"score"`
	Scores string `json:"scores"`
}
