package intake

import (
	"strings"
	"testing"
)

func TestJoinedExportsThatNumberTheirFamiliesAfreshAreRefused(t *testing.T) {
	const header, refusal = "id,Family,text\n", `pass each export by itself, or --family-column "Family"`
	joined := func(exports ...string) files { return load(header + strings.Join(exports, header)) }
	afresh := joined("A1,1,a\nA2,2,b\n", "B1,,c\nB2,1,d\n")
	expectReadings(t, map[string]reading{
		"numbers":                 {files: afresh, refusal: `line 6: this export starts with family "1"`},
		"which the flag settles":  {files: afresh, options: Options{FamilyColumn: "Family"}, want: "A1=a B2=d / A2=b / B1=c"},
		"or no families":          {files: afresh, options: Options{NoFamilies: true}, want: "A1=a / A2=b / B1=c / B2=d"},
		"codes":                   {files: joined("A1,F01,a\nA2,F02,b\n", "B1,G01,c\n", "C1,F01,d\n"), refusal: refusal},
		"numbers that are IDs":    {files: joined("1,1,a\n2,2,b\n", "3,1,c\n"), refusal: refusal},
		"columns in other orders": {files: load(header + "A1,1,a\nA2,2,b\nFamily,id,text\n1,B1,c\n"), refusal: refusal},
		"a family in two volumes": {files: joined("A1,1,a\nA2,2,b\n", "A3,2,c\nA4,3,d\n"), want: "A2=b A3=c / A1=a / A4=d"},
		"or in three":             {files: joined("A1,1,a\n", "A2,1,b\n", "A3,1,c\n"), want: "A1=a A2=b A3=c"},
		"attachments apart":       {files: joined("A1,A1,a\nA2,A2,b\n", "B1,A1,c\n"), want: "A1=a B1=c / A2=b"},
		"by their parent":         {files: load("id,Parent,text\n1,,a\n2,1,b\n3,,c\n4,3,d\nid,Parent,text\n5,1,e\n"), want: "1=a 2=b 5=e / 3=c 4=d"},
		"no family at the start":  {files: joined("A1,-1,a\nA2,1,b\n", "B1,-1,c\nB2,2,d\n"), want: "A1=a / A2=b / B1=c / B2=d"},
	})
}
