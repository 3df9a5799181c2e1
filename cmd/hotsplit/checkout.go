package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/bench/checkout"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
)

// checkoutFlags holds the flags of "bench checkout".
type checkoutFlags struct {
	connection connectionFlags
	config     checkout.Config
	driver     mysqlclient.Driver
	isJSON     bool
}

func newCheckoutCommand() *cobra.Command {
	f := &checkoutFlags{}
	command := &cobra.Command{
		Use:   "checkout",
		Short: "Let many clients buy the same item from hotsplit, MySQL or MariaDB",
		Long: `Run checkout transactions on a hot stock row from a fixed number of clients,
without retries. Then check that the stock and the orders agree with every answer.

The database ` + mysqlclient.DefaultDatabase + ` is dropped and created again. The exit status
is 1 after a wrong answer.`,
		Example: `  hotsplit bench checkout --dir data --form cart --clients 2000
  hotsplit bench checkout --sql 127.0.0.1:3306 --form for-update --stock 5000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runCommand(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.connection.addSQLFlags(command)
	flags.StringVar(&f.config.Form, "form", checkout.Decrement,
		"decrement (a conditional UPDATE), cart (also one of another seller) or for-update (SELECT, then UPDATE)")
	flags.IntVar(&f.config.ClientCount, "clients", 200, "concurrent transactions")
	flags.DurationVar(&f.config.Duration, "duration", 10*time.Second, "time during which transactions start")
	flags.IntVar(&f.config.HotItemCount, "hot-items", 1, "items of the hot seller, of which each checkout takes one")
	flags.IntVar(&f.config.OtherItemCount, "other-items", 10_000, "items of other sellers, of which a cart takes one")
	flags.Int64Var(&f.config.Stock, "stock", 1e9, "initial quantity of each item; lower it to sell out")
	flags.Uint64Var(&f.config.Seed, "seed", 1, "seed of the clients' choices")
	addCommonDriverFlags(command, &f.driver)
	flags.BoolVar(&f.driver.PipelinesLocks, "pipeline-locks", false, "set hotsplit_pipeline_locks = ON")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	return command
}

func (f *checkoutFlags) runCommand(command *cobra.Command) error {
	if err := f.connection.configureDriver(&f.driver); err != nil {
		return err
	}
	result, err := checkout.Run(command.Context(), &f.driver, f.config, nil)
	if err != nil {
		return err
	}
	if f.isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	} else {
		result.PrintSummary(command.OutOrStdout())
	}
	if count := result.Violations.CountViolations(); count > 0 {
		return fmt.Errorf("the checker found %d wrong answers", count)
	}
	return err
}
