package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/urfave/cli/v3"
)

// printRecords prints one JSON object per line, or else a table with an optional heading. Tabs separate
// the columns of heading and printRow.
func printRecords[Record any](command *cli.Command, heading string, records []Record, printRow func(io.Writer, Record)) error {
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
