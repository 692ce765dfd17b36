package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/api"
)

type statusCmd struct{ operator }

func (c *statusCmd) Run(ctx context.Context) error {
	var health api.Health
	err := operate(&c.operator, func(service *api.Client) (api.Status, error) {
		status, err := service.Status(ctx)
		health = status.Health
		return status, err
	}, printStatus)
	if err == nil && health == api.HealthCritical {
		return errors.New("the service is in trouble")
	}
	return err
}

func printStatus(w io.Writer, status api.Status) {
	if len(status.Findings) == 0 {
		fmt.Fprintln(w, "All is well.")
	}
	for _, f := range status.Findings {
		fmt.Fprintf(w, "%s\t%s%s\n", f.Severity, either(f.Cell != "", "Cell "+f.Cell+": ", ""), f.Message)
	}
}

type pagesCmd struct{ operator }

func (c *pagesCmd) Run(ctx context.Context) error {
	service, err := c.find()
	if err != nil {
		return err
	}
	links := func(*api.Client) (map[string]string, error) {
		origin, err := firstToServePages(ctx, service.API)
		link := func(page string) string { return fmt.Sprintf("%s/%s#token=%s", origin, page, service.AdminToken) }
		return map[string]string{"studio": link("studio"), "status": link("status")}, err
	}
	return operate(&c.operator, links, func(w io.Writer, links map[string]string) {
		fmt.Fprintf(w, "These links hold the operator's token. Keep them to yourself.\n\nHost a show\t%s\nSee the cell\t%s\n",
			links["studio"], links["status"])
	})
}

// firstToServePages asks all the nodes at once, and returns the first that answers.
func firstToServePages(ctx context.Context, origins []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	serving, failed := make(chan string, len(origins)), make(chan error, len(origins))
	for _, origin := range origins {
		go func() {
			origin := strings.TrimSuffix(origin, "/")
			if _, err := fetch.Get(ctx, http.DefaultClient, origin+"/status"); err != nil {
				failed <- err
			} else {
				serving <- origin
			}
		}()
	}
	var failures []error
	for range origins {
		select {
		case origin := <-serving:
			return origin, nil
		case err := <-failed:
			failures = append(failures, err)
		}
	}
	return "", fmt.Errorf("no control node serves the pages just now: %w", errors.Join(failures...))
}
