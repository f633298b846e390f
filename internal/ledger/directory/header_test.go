package directory

import (
	"bytes"
	"maps"
	"reflect"
	"testing"
)

func TestAHeaderHasEachExportedFieldOfEveryComponent(t *testing.T) {
	live, stored := map[string]reflect.Type{}, map[string]reflect.Type{}
	for component := range reflect.TypeFor[State]().Fields() {
		for field := range component.Type.Fields() {
			if live[field.Name] != nil {
				t.Errorf("two components have a field %s", field.Name)
			} else if field.IsExported() {
				live[field.Name] = field.Type
			}
		}
	}
	for field := range reflect.TypeFor[header]().Fields() {
		stored[field.Name] = field.Type
	}
	if !maps.Equal(live, stored) {
		t.Errorf("the components have %v, and a snapshot keeps %v", live, stored)
	}
}

// The state that Restore reads into is copied, and must leave no pointer to itself behind.
func TestARestoredStatesComponentsUseEachOther(t *testing.T) {
	s := New()
	if err := s.Restore(bytes.NewReader(snapshotOf(t, founded(t, 2)))); err != nil {
		t.Fatal(err)
	}
	state := reflect.ValueOf(s).Elem()
	for field, component := range state.Fields() {
		if field.Name == "versions" {
			continue
		}
		for used, pointer := range component.FieldByName(field.Name + "Uses").Fields() {
			if pointer.Pointer() != state.FieldByName(used.Name).Addr().Pointer() {
				t.Errorf("%s does not use its own State's %s", field.Name, used.Name)
			}
		}
	}
}
