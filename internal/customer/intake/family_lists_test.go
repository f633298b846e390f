package intake

import (
	"fmt"
	"testing"
)

func TestARangeOfPagesUnderAttachmentsIsNoticed(t *testing.T) {
	const refusal = "gives a document's attachments"
	// Documents have three pages, and are not in order.
	ranging := func(cell string) files {
		return load(fmt.Sprintf("id,Attachments,text\nA07,,c\nA04,,b\nA01,%q,a\n", cell))
	}
	expectReadings(t, map[string]reading{
		"from the top":             {files: ranging("A01-A09"), refusal: refusal},
		"with spaces":              {files: ranging("A01 - A06"), refusal: refusal},
		"with only digits":         {files: ranging("A01-09"), refusal: refusal},
		"in words beside a file":   {files: ranging("A04 to A09; logo.png"), refusal: refusal},
		"of bare numbers":          {files: load("id,Attachments,text\n1,1-6,a\n4,,b\n"), refusal: refusal},
		"under a heading of pages": {files: load("id,Attachment Pages,text\nA1,A2-A9,a\nA2,,b\n"), refusal: refusal},
		"its own pages":            {files: ranging("A01-A03"), want: "A07=c / A04=b / A01=a"},
		"an attachment's number":   {files: ranging("A01-7"), want: "A07=c / A04=b / A01=a"},
	})
}

func TestSizesAndCountsOfAttachmentsAreNoIDs(t *testing.T) {
	const refusal, apart, whole = "gives a document's attachments", "1=a / 2=b / 3=c", "1=a 2=b / 3=c"
	alone := func(heading, cell string) files {
		return load(fmt.Sprintf("id,%s,text\n1,%q,a\n2,,b\n3,,c\n", heading, cell))
	}
	beside := func(heading, cell, family string) files {
		return load(fmt.Sprintf("id,Family,%s,text\n1,F,%q,a\n2,F,,b\n3,%s,,c\n", heading, cell, family))
	}
	named := Options{FamilyColumn: "Family"}
	expectReadings(t, map[string]reading{
		"a size after a name":     {files: alone("Attachments", "report.pdf (2 KB)"), want: apart},
		"after one with a number": {files: alone("Attachments", "Exhibit 3 signed.pdf 2 MB"), want: apart},
		"a size after an ID":      {files: alone("Attachments", "2 (120 KB)"), refusal: refusal},
		"a size alone":            {files: alone("Attachments", "(2 KB)"), want: apart},
		"a count after yes":       {files: alone("Attachments", "Yes (2)"), want: apart},
		"a count of children":     {files: alone("Children", "2 children"), want: apart},
		"a range of sizes":        {files: alone("Family Size", "2-3"), want: apart},
		"a size in words":         {files: alone("Attachment Size", "2 pages"), want: apart},
		"a list of pages":         {files: alone("Child Pages", "2;3"), refusal: refusal},
		"a final semicolon":       {files: beside("Attachments", "Exhibit 3 signed.pdf;", ""), want: whole},
		"or one after a size":     {files: beside("Attachment Sizes", "3;", ""), want: whole},
		"sizes beside families":   {files: beside("Attachment Sizes", "2;3", "G"), want: whole},
		"or beside a loose row":   {files: beside("Attachment Sizes", "2;3", ""), refusal: `pass --family-column "Family"`},
		"which the flag settles":  {files: beside("Attachment Sizes", "2;3", ""), options: named, want: whole},
		"a date in a list":        {files: beside("Attachments", "Minutes of May 1, 3; a.pdf", "G"), want: whole},
		"a whole item is an ID":   {files: beside("Attachments", "a.pdf; 3", "G"), options: named, refusal: refusal},
		"and so is a list's only": {files: beside("Attachments", "3;", "G"), options: named, refusal: refusal},
	})
}
