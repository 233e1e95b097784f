package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/urfave/cli/v3"
)

func newJSONFlag() cli.Flag { return &cli.BoolFlag{Name: "json", Usage: "print JSON"} }

func formatSize(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

// quoteUnprintable returns text as a Go string literal if a terminal would interpret any of it.
func quoteUnprintable(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// printValue prints value as JSON, or else runs printText, whose tabs separate columns.
func printValue(command *cli.Command, value any, printText func(io.Writer)) error {
	if command.Bool("json") {
		encoder := json.NewEncoder(command.Root().Writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	table := tabwriter.NewWriter(command.Root().Writer, 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printRecords prints one JSON object per line, or else a table with an optional heading. Tabs separate
// the columns of heading and printRow.
func printRecords[Record any](
	command *cli.Command, heading string, records []Record, printRow func(io.Writer, Record),
) error {
	output := bufio.NewWriter(command.Root().Writer)
	if command.Bool("json") {
		for _, record := range records {
			if err := json.NewEncoder(output).Encode(record); err != nil {
				return err
			}
		}
		return output.Flush()
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if heading != "" {
		fmt.Fprintln(table, heading)
	}
	for _, record := range records {
		printRow(table, record)
	}
	return errors.Join(table.Flush(), output.Flush())
}

// streamRecords prints one line for each of records as it arrives: a JSON object, or else the result of formatLine.
func streamRecords[Record any](
	command *cli.Command, records iter.Seq2[Record, error], formatLine func(Record) string,
) error {
	output, isJSON := bufio.NewWriter(command.Root().Writer), command.Bool("json")
	for record, err := range records {
		switch {
		case err != nil:
		case isJSON:
			err = json.NewEncoder(output).Encode(record)
		default:
			_, err = fmt.Fprintln(output, formatLine(record))
		}
		if err != nil {
			return errors.Join(err, output.Flush())
		}
	}
	return output.Flush()
}
