package intake

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// raiseNamed makes a key of each member within an object that a flag names with dots, so that it is read as any key is.
func (p *jsonParser) raiseNamed() {
	for _, name := range p.options.namedColumns() {
		if strings.Contains(name, ".") {
			if value := memberOf(p.object, name); value != nil {
				p.object[name] = value
			}
		}
	}
}

// readRelativesWithin is header.readOthers for the members of a line's objects.
func (p *jsonParser) readRelativesWithin(r *record, name string, value jsontext.Value) {
	var members map[string]jsontext.Value
	if value.Kind() != '{' || strings.Count(name, ".") >= deepestKey || !mayNameRelatives(value) || json.Unmarshal(value, &members, lenient) != nil {
		return
	}
	named := p.options.namedColumns()
	for _, key := range slices.Sorted(maps.Keys(members)) {
		plain, path := plainName(key), name+"."+key
		switch isForFamilies := familyNames.has(plain); {
		case slices.Contains(named, path), p.options.ignores(path): // It has a role, or is to have none.
		case isForRelatives(plain), isForFamilies && namesRelatives.MatchString(plain):
			r.addRelatives(path, listOf(members[key]), measuresRelatives.MatchString(plain))
		case isForFamilies && p.options.FamilyColumn != "" && members[key].Kind() != '{':
			r.addOtherFamily(path, listOf(members[key]))
		case !namesOtherTies.MatchString(plain):
			p.readRelativesWithin(r, path, members[key])
		}
	}
}

// mayNameRelatives spares most objects a second decoding.
func mayNameRelatives(object []byte) bool {
	object = bytes.ToLower(object)
	return slices.ContainsFunc([]string{"att", "child", "parent", "fam"}, func(word string) bool { return bytes.Contains(object, []byte(word)) })
}

// memberOf is nil if there is no such member, and null if what should hold it is. A key may have dots of its own.
func memberOf(object map[string]jsontext.Value, name string) jsontext.Value {
	found := object[name]
	for dot := 0; dot < len(name) && (found == nil || found.Kind() == 'n'); dot++ {
		if name[dot] != '.' {
			continue
		}
		var members map[string]jsontext.Value
		switch outer := object[name[:dot]]; {
		case outer.Kind() == 'n', string(outer) == `""`: // A NaN has become the latter.
			found = jsontext.Value("null")
		case outer.Kind() == '{' && json.Unmarshal(outer, &members, lenient) == nil:
			if inner := memberOf(members, name[dot+1:]); inner != nil {
				found = inner
			}
		}
	}
	return found
}
