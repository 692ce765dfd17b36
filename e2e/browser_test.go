package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

const scriptTimeout = 2 * time.Minute

// A browser is one headless Chromium or Firefox, with a fake camera and microphone.
type browser struct {
	t       *testing.T
	ctx     context.Context // a Chromium's
	firefox *marionette
}

// openBrowser starts a Chromium at url. It finds `chromium` on the PATH.
func openBrowser(t *testing.T, url string, flags ...chromedp.ExecAllocatorOption) *browser {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.Flag("disable-gpu", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
		chromedp.Flag("use-fake-device-for-media-stream", true),
		chromedp.Flag("use-fake-ui-for-media-stream", true),
		chromedp.Flag("allow-loopback-in-peer-connection", true),
		chromedp.Flag("enable-logging", true),
		chromedp.Flag("log-file", newConsole(t)),
		chromedp.WindowSize(1100, 800),
		chromedp.WSURLReadTimeout(scriptTimeout), // A machine's first Chromium is read from a cold disk.
	)
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), append(options, flags...)...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	if err := chromedp.Do(ctx, chromedp.Navigate(url)); err != nil {
		t.Fatalf("open %s in Chromium: %v", url, err)
	}
	return &browser{t: t, ctx: ctx}
}

// eval runs the body of an async function in the page, and returns its result.
func eval[T any](b *browser, format string, args ...any) T {
	b.t.Helper()
	script := fmt.Sprintf(format, args...)
	result, err := tryEval[T](b, script)
	if err != nil {
		b.t.Fatalf("%v\nin %s", err, script)
	}
	return result
}

func tryEval[T any](b *browser, script string) (result T, err error) {
	script = "(async () => {" + script + "})()"
	if b.firefox != nil {
		err = b.firefox.evaluate(script, &result)
		return result, err
	}
	ctx, cancel := context.WithTimeout(b.ctx, scriptTimeout)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
}

// until waits for an expression to be true in the page. One that throws is not true yet: the page may be
// changing, or may still lack what the expression reads.
func (b *browser) until(format string, args ...any) {
	b.t.Helper()
	condition := fmt.Sprintf(format, args...)
	var err error
	holds := func(expression string) (holds bool) {
		holds, err = tryEval[bool](b, "return Boolean("+expression+")")
		return holds && err == nil
	}
	if within(time.Minute, func() bool { return holds(condition) }) {
		return
	}
	why := fmt.Sprint(cmp.Or(err, errors.New("it is false")))
	if parts := strings.Split(condition, " && "); len(parts) > 1 {
		for _, part := range parts {
			if !holds(part) && err == nil { // A part that is no expression by itself throws.
				why += "; false is " + part
			}
		}
	}
	b.t.Fatalf("gave up waiting: %s\nfor %s", why, condition)
}

// awaitPage waits until the browser has gone on to a path.
func (b *browser) awaitPage(path string) {
	b.t.Helper()
	b.until("location.pathname === %q", path)
}

// screenshot saves the page into the folder that KITELINE_SCREENSHOTS names, if any.
func (b *browser) screenshot(name string) {
	if dir := os.Getenv("KITELINE_SCREENSHOTS"); dir != "" {
		var png []byte
		if b.firefox != nil {
			png = must(b.firefox.screenshot())
		} else {
			png = must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot()))
		}
		if err := os.WriteFile(filepath.Join(dir, name+".png"), png, 0o644); err != nil {
			b.t.Error(err)
		}
	}
}
