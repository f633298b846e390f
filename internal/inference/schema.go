package inference

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A schema is as much of JSON Schema as fields can keep to. Any other keyword is refused, since an answer might break it.
type schema struct {
	Type        ranking           `json:"type"`
	Description string            `json:"description"`
	Format      string            `json:"format"`
	Enum        []*string         `json:"enum"`
	Items       *schema           `json:"items"`
	AnyOf       []schema          `json:"anyOf"`
	Ref         string            `json:"$ref"`
	Defs        map[string]schema `json:"$defs"`
	Properties  json.RawMessage   `json:"properties"`
	Required    []string          `json:"required"`
	// These are a field's own keys.
	MaxTokens int     `json:"max_tokens"`
	Wins      ranking `json:"wins"`
	// These bind no answer.
	Title, Default, Examples, AdditionalProperties, UniqueItems json.RawMessage

	Dialect string `json:"$schema"`
	ID      string `json:"$id"`
	Comment string `json:"$comment"`
}

// isSchema reports whether the parameters are a schema and nothing else.
func isSchema(raw []byte) bool {
	var keys struct{ Properties json.RawMessage }
	return json.Unmarshal(raw, &keys) == nil && keys.Properties != nil
}

// fieldsOfSchema makes a field of each property, in their order. One that is not required, or may be null, is optional.
func fieldsOfSchema(raw []byte) ([]field, error) {
	var whole schema
	if err := decodeKnown(raw, &whole); err != nil {
		return nil, fmt.Errorf("the schema has what Capline cannot keep to: %w", err)
	}
	properties := membersOf(whole.Properties)
	if len(properties) == 0 || whole.Type != nil && !slices.Equal(whole.Type, ranking{"object"}) {
		return nil, errors.New(`the schema must be that of an object with "properties"`)
	}
	var fields []field
	for _, property := range properties {
		f := field{Name: property.key, Optional: new(!slices.Contains(whole.Required, property.key))}
		var s schema
		err := decodeKnown(property.value, &s)
		if err == nil {
			err = f.follow(s, whole.Defs)
		}
		if err == nil && f.Prompt == "" {
			err = errors.New(`it needs a "description", which is its question`)
		}
		if err != nil {
			return nil, fmt.Errorf("the schema's property %q: %w", f.Name, err)
		}
		fields = append(fields, f)
	}
	return fields, nil
}

// follow gives the field what a schema says of it, unless an outer one has said it.
func (f *field) follow(s schema, defs map[string]schema) error {
	f.Prompt, f.MaxTokens = cmp.Or(f.Prompt, s.Description), cmp.Or(f.MaxTokens, s.MaxTokens)
	if f.Wins == nil {
		f.Wins = s.Wins
	}
	isNull := func(s schema) bool { return slices.Equal(s.Type, ranking{"null"}) }
	if slices.Contains(s.Type, "null") || slices.Contains(s.Enum, nil) || slices.ContainsFunc(s.AnyOf, isNull) {
		*f.Optional = true
	}
	switch others := slices.DeleteFunc(slices.Clone(s.AnyOf), isNull); {
	case s.Ref != "":
		named, found := defs[strings.TrimPrefix(s.Ref, "#/$defs/")]
		if !found {
			return fmt.Errorf(`%q is not among the schema's "$defs", or is named by one of those`, s.Ref)
		}
		return f.follow(named, nil)
	case len(others) == 1:
		others[0].Format = cmp.Or(others[0].Format, s.Format)
		return f.follow(others[0], defs)
	case s.Enum != nil:
		f.Type = labelType
		for _, label := range s.Enum {
			if label != nil {
				f.Labels = append(f.Labels, *label)
			}
		}
		return nil
	}
	if f.Type = typeOfSchema[s.shape()]; f.Type == "" {
		return errors.New(`it must be a string, which may have an "enum" or the "format" date or quote, a number, an integer, a boolean, or an array of strings`)
	}
	return nil
}

var typeOfSchema = map[string]string{
	"string": "text", "string date": "date", "string quote": "quote", "array string": listType, "number": "number", "integer": "integer", "boolean": booleanType,
}

// shape is a schema's types but for null, its format, and the shape of its items.
func (s schema) shape() string {
	words := slices.DeleteFunc(append(slices.Clone(s.Type), s.Format), func(word string) bool { return word == "null" || word == "" })
	if s.Enum != nil {
		words = append(words, "enum")
	}
	if s.Items != nil {
		words = append(words, s.Items.shape())
	}
	return strings.Join(words, " ")
}
