package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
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
		chromedp.WindowSize(1100, 800),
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
func eval[T any](b *browser, format string, args ...any) (result T) {
	b.t.Helper()
	script := "(async () => {" + fmt.Sprintf(format, args...) + "})()"
	var err error
	if b.firefox != nil {
		err = b.firefox.evaluate(script, &result)
	} else {
		ctx, cancel := context.WithTimeout(b.ctx, scriptTimeout)
		defer cancel()
		result, err = chromedp.Run(ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
	}
	if err != nil {
		b.t.Fatalf("%s: %v", script, err)
	}
	return result
}

// until waits for an expression to be true in the page.
func (b *browser) until(format string, args ...any) {
	b.t.Helper()
	condition := fmt.Sprintf(format, args...)
	eventually(b.t, condition, func() bool { return eval[bool](b, "return Boolean(%s)", condition) })
}

// awaitPage waits until Chromium has gone on to a path. A script that is running when the page changes fails, so until would not do.
func (b *browser) awaitPage(path string) {
	b.t.Helper()
	eventually(b.t, "the page "+path, func() bool {
		at, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("location.pathname"))
		return err == nil && at == path
	})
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
