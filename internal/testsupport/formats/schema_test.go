package formats

import (
	"fmt"
	"go/ast"
	"go/types"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// scope is the set of versions that govern an encoding.
type scope uint8

const (
	stored scope = 1 << iota
	sent
)

// rule gives a scope to the names that match its pattern. The first matching rule of a list applies.
type rule struct {
	pattern *regexp.Regexp
	scope   scope
}

var (
	// declarationRules match the generic functions that bind message types to a name or a number.
	declarationRules = []rule{
		{regexp.MustCompile(`/rpc\.New|/fsm\.NewQuery`), sent},
		{regexp.MustCompile(`/fsm\.New(Command|Outbox)|/fence\.NewResolver`), stored | sent},
	}
	// callRules match "CALLING_FILE FUNCTION" for the calls that encode or decode a message. A message
	// that no rule reaches counts as both stored and sent.
	callRules = []rule{
		{regexp.MustCompile(`/(rpc|content/\w+)/\w+\.go |/multiraft/message\.go | .*/rpc\.`), sent},
		{regexp.MustCompile(` .*/fsm\.(Reader|Transaction)\)`), stored | sent}, // snapshots carry all rows
		{regexp.MustCompile(` .*/(codec|database)\.`), stored},
	}
	// constantRules match "PACKAGE_PATH.NAME TYPE VALUE" for the constants whose type is not a message.
	constantRules = []rule{
		{regexp.MustCompile(` fsm\.Table |/fsm\.[cC]ode[A-Z]| "\\xff`), stored | sent},
		{regexp.MustCompile(`/(rpc|transport)\.(frame[A-Z]|headerSize |\w+Protocol )`), sent},
		{regexp.MustCompile(`/blob\.(table|header|encoding|catalogVersion|UnknownEpoch)`), stored},
		{regexp.MustCompile(`/disk\.(registryKey|labelFile|labelFormat) `), stored},
		{regexp.MustCompile(`/(node|fsm|multiraft|control|fsck)\.\w+(Key|Prefix|Name|File) untyped (string|rune)`), stored},
	}
)

func matchRules(rules []rule, name string) scope {
	for _, candidate := range rules {
		if candidate.pattern.MatchString(name) {
			return candidate.scope
		}
	}
	return 0
}

// requiredVersionLabel precedes the argument of RequireVersion in the line of an operation.
const requiredVersionLabel = " requires version "

// schema holds the encodings that the source declares.
type schema struct {
	lines    map[string]scope
	messages map[*types.Named]scope
	// suffixes holds the required version of each call that declares an operation with one.
	suffixes map[*ast.CallExpr]string
}

func loadSchema(t *testing.T) *schema {
	mode := packages.NeedName | packages.NeedImports | packages.NeedTypes | packages.NeedSyntax | packages.NeedTypesInfo
	loaded, err := packages.Load(&packages.Config{Mode: mode, Dir: "../.."},
		"./core/...", "./platform/...", "./storage/...", "./service/...", "./coordinator/...", "./background/...",
		"./node/...", "./api/...")
	require.NoError(t, err)
	require.Zero(t, packages.PrintErrors(loaded))
	// Its messages belong to the HTTP API, and are neither stored nor sent to peers.
	loaded = slices.DeleteFunc(loaded, func(source *packages.Package) bool { return source.Name == "wire" })
	s := &schema{lines: map[string]scope{}, messages: map[*types.Named]scope{}, suffixes: map[*ast.CallExpr]string{}}
	for _, addPackage := range []func(*packages.Package){s.addUses, s.addUnusedMessages, s.addDeclarations} {
		for _, source := range loaded {
			addPackage(source)
		}
	}
	return s
}

func (s *schema) listLines(selected scope) (lines []string) {
	for line, lineScope := range s.lines {
		if lineScope&selected != 0 {
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return lines
}

func (s *schema) addLine(lineScope scope, format string, args ...any) {
	s.lines[strings.TrimSpace(fmt.Sprintf(format, args...))] |= lineScope
}

func formatType(t types.Type) string { return types.TypeString(t, (*types.Package).Name) }

// isMessage ignores a method that t has only from an embedded field.
func isMessage(t *types.Named) bool {
	return slices.ContainsFunc(slices.Collect(t.Methods()), func(m *types.Func) bool {
		return m.Name() == "MarshalMsg"
	})
}

// markMessages adds added to the scopes of all messages that a value of type t contains.
func (s *schema) markMessages(t types.Type, added scope) {
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		if isMessage(t) && s.messages[t]&added != added {
			s.messages[t] |= added
			s.markMessages(t.Underlying(), added)
		}
	case *types.Struct:
		for field := range t.Fields() {
			s.markMessages(field.Type(), added)
		}
	case interface{ Elem() types.Type }:
		s.markMessages(t.Elem(), added)
	}
}

func (s *schema) addUses(source *packages.Package) {
	for _, file := range source.Syntax {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.CallExpr:
				s.addCall(source, node)
			case *ast.ValueSpec:
				if source.Name == "core" && node.Names[0].Name == "errorClasses" {
					for code, class := range node.Values[0].(*ast.CompositeLit).Elts {
						s.addLine(stored|sent, "error %02d %s", code, types.ExprString(class))
					}
				}
			}
		}
	}
}

func (s *schema) addCall(source *packages.Package, call *ast.CallExpr) {
	info := source.TypesInfo
	function, ok := typeutil.Callee(info, call).(*types.Func)
	if !ok {
		return
	}
	var constants []string
	for _, argument := range call.Args {
		if value := info.Types[argument].Value; value != nil {
			constants = append(constants, value.ExactString())
		} else if pointer, ok := info.TypeOf(argument).(*types.Pointer); ok {
			path := source.Fset.File(call.Pos()).Name()
			s.markMessages(pointer, matchRules(callRules, path+" "+function.FullName()))
		}
	}
	if function.Name() == "RequireVersion" && len(constants) == 1 {
		s.suffixes[call] = requiredVersionLabel + constants[0]
	}
	// The last call of a chain is visited first, and passes its suffix on to the declaration.
	if selector, ok := call.Fun.(*ast.SelectorExpr); ok {
		if receiver, ok := selector.X.(*ast.CallExpr); ok {
			s.suffixes[receiver] = s.suffixes[call]
		}
	}
	declared, ok := info.TypeOf(call).(*types.Named)
	if !ok || len(constants) == 0 {
		return
	}
	declaredScope := matchRules(declarationRules, function.FullName())
	s.addLine(declaredScope, "operation %s %s%s", strings.Join(constants, " "), formatType(declared), s.suffixes[call])
	for argument := range declared.TypeArgs().Types() {
		s.markMessages(argument, declaredScope)
	}
}

func listObjects(source *packages.Package) (objects []types.Object) {
	for _, name := range source.Types.Scope().Names() {
		objects = append(objects, source.Types.Scope().Lookup(name))
	}
	return objects
}

func (s *schema) addUnusedMessages(source *packages.Package) {
	for _, object := range listObjects(source) {
		if named, ok := object.Type().(*types.Named); ok && s.messages[named] == 0 {
			s.markMessages(named, stored|sent)
		}
	}
}

func (s *schema) addDeclarations(source *packages.Package) {
	tupleNames := listTupleNames(source)
	for _, object := range listObjects(source) {
		named, _ := object.Type().(*types.Named)
		switch object := object.(type) {
		case *types.Const:
			value := object.Val().ExactString()
			description := fmt.Sprintf("%s.%s %s %s", source.PkgPath, object.Name(), formatType(object.Type()), value)
			constantScope := s.messages[named] | matchRules(constantRules, description)
			s.addLine(constantScope, "const %s.%s = %s", source.Name, object.Name(), value)
		case *types.TypeName:
			if named != nil && !object.IsAlias() {
				s.addMessage(named, slices.Contains(tupleNames, object.Name()))
			}
		}
	}
}

func (s *schema) addMessage(message *types.Named, isTuple bool) {
	messageScope, name := s.messages[message], formatType(message)
	fields, isStruct := message.Underlying().(*types.Struct)
	if !isStruct {
		s.addLine(messageScope, "type %s %s", name, formatType(message.Underlying()))
		return
	}
	layout := "map"
	if isTuple {
		layout = "array"
	}
	for index, field := range slices.Collect(fields.Fields()) {
		fieldType := formatType(field.Type())
		s.addLine(messageScope, "type %s %s %02d %s %s %s",
			name, layout, index, field.Name(), fieldType, fields.Tag(index))
	}
}

// listTupleNames returns the structs that msgp encodes by position.
func listTupleNames(source *packages.Package) (names []string) {
	for _, file := range source.Syntax {
		for _, group := range file.Comments {
			for _, comment := range group.List {
				if list, ok := strings.CutPrefix(comment.Text, "//msgp:vartuple "); ok {
					names = append(names, strings.Fields(list)...)
				}
			}
		}
	}
	return names
}
