package formats

import (
	_ "embed"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// A release raises releasedVersion to core.MaxVersion, and embeds its files.
const releasedVersion = core.Version4

var (
	//go:embed testdata/disk-format-4.golden
	releasedDiskFormat string
	//go:embed testdata/peer-protocol-4.golden
	releasedPeerProtocol string

	// packageQualifier is omitted from comparisons, so that a type can move to another package.
	packageQualifier = regexp.MustCompile(`\b[a-z]\w*\.([A-Za-z])`)
)

// ungatedFields may be nonzero at releasedVersion. They negotiate the version, and the released binary skips them.
var ungatedFields = map[string]bool{
	"requestHeader.MaxVersion": true, "responseHeader.MaxVersion": true, "Proposal.Version": true,
	"Identity.Version": true, "Versions.Active": true, "Versions.Prepared": true, "Versions.Supported": true,
}

// normalizeLine removes from a line of a golden file what a move of a type or its export changes.
func normalizeLine(line string) string {
	parts := strings.Split(strings.TrimSpace(line), `"`)
	for index := 0; index < len(parts); index += 2 {
		parts[index] = strings.ToLower(packageQualifier.ReplaceAllString(parts[index], "$1"))
	}
	return strings.Join(parts, `"`)
}

// releasedSchema holds "TYPE.FIELD" in lower case for each field, and the number of error classes.
type releasedSchema struct {
	fields          map[string]bool
	errorClassCount int
}

var getReleasedSchema = sync.OnceValue(func() (schema releasedSchema) {
	schema.fields = map[string]bool{}
	for line := range strings.Lines(releasedDiskFormat + releasedPeerProtocol) {
		if words := strings.Fields(normalizeLine(line)); words[0] == "type" && len(words) > 4 {
			schema.fields[words[1]+"."+words[4]] = true
		}
	}
	schema.errorClassCount = strings.Count(releasedPeerProtocol, "\nerror ")
	return schema
})

// CheckReleased returns an error if message has a nonzero field or an error class that the released version lacks.
// It is for codec.Inspector, while that version is active.
func CheckReleased(message codec.Message) error { return checkValue(reflect.ValueOf(message)) }

func checkValue(value reflect.Value) error {
	switch value.Kind() {
	case reflect.Pointer:
		return checkValue(value.Elem())
	case reflect.Struct:
		return checkStruct(value)
	case reflect.Slice, reflect.Array:
		for index := 0; value.Type().Elem().Kind() != reflect.Uint8 && index < value.Len(); index++ {
			if err := checkValue(value.Index(index)); err != nil {
				return err
			}
		}
	case reflect.Map:
		for _, element := range value.Seq2() {
			if err := checkValue(element); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkStruct(value reflect.Value) error {
	schema, structType := getReleasedSchema(), value.Type()
	if failure, ok := reflect.TypeAssert[core.Failure](value); ok && int(failure.Code) >= schema.errorClassCount {
		return fmt.Errorf("version %d lacks error class %d of %q", releasedVersion, failure.Code, failure.Message)
	}
	for index := range structType.NumField() {
		field := structType.Field(index)
		if !field.IsExported() || field.Tag.Get("msg") == "-" || value.Field(index).IsZero() {
			continue
		}
		name := structType.Name() + "." + field.Name
		if !schema.fields[strings.ToLower(name)] && !ungatedFields[name] && !isEmpty(value.Field(index)) {
			return fmt.Errorf("version %d lacks field %s of %s, which is %.200v",
				releasedVersion, field.Name, structType, fmt.Sprint(value.Field(index)))
		}
		if err := checkValue(value.Field(index)); err != nil {
			return err
		}
	}
	return nil
}

// isEmpty reports whether value is a slice or a map that is encoded like nil.
func isEmpty(value reflect.Value) bool {
	return (value.Kind() == reflect.Slice || value.Kind() == reflect.Map) && value.Len() == 0
}
