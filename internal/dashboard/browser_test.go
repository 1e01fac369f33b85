package dashboard_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quorate/quorate/internal/testcluster"
)

// browser is a page in headless Chromium.
type browser struct {
	t   testing.TB
	ctx context.Context
}

func openBrowser(t testing.TB, url string) *browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(path), chromedp.Headless, chromedp.DisableGPU, chromedp.NoFirstRun,
		chromedp.WSURLReadTimeout(testcluster.Timeout)}
	for _, flag := range []string{"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync", "disable-dev-shm-usage"} {
		options = append(options, chromedp.Flag(flag, true))
	}
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancelAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := &browser{t, ctx}
	b.run(chromedp.EmulateViewport(1440, 1000), chromedp.Navigate(url))
	return b
}

func (b *browser) run(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluateExpression[T any](b *browser, format string, arguments ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, arguments...)))
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

// waitForText waits until the first element that matches selector contains expected.
func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(20 * time.Millisecond) {
		// The evaluation fails while the page reloads.
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q)?.textContent ?? ""`, selector)))
		if strings.Contains(text, expected) {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("%s has the text %.2000q (error %v), expected it to contain %q. The banner is %q", selector, text, err, expected,
				evaluateExpression[string](b, `document.getElementById("banner").textContent`))
		}
	}
}

func (b *browser) countElements(selector string) int {
	b.t.Helper()
	return evaluateExpression[int](b, `document.querySelectorAll(%q).length`, selector)
}

// selectScope clicks the name of a service or worker. It is one evaluation, since a poll may replace the button.
func (b *browser) selectScope(name string) {
	b.t.Helper()
	evaluateExpression[bool](b, `[...document.querySelectorAll("button")].find(button => button.dataset.name === %q).click(), true`, name)
}

// markup adds an element and changes the title if any part of the page parses it.
const markup = `<img src=x onerror="document.title='injected'">`

func (b *browser) requireNoInjection() {
	b.t.Helper()
	if count, title := b.countElements("body img, body script"), evaluateExpression[string](b, "document.title"); count != 0 || title != "Quorate" {
		b.t.Fatalf("the page has %d injected elements and the title %q", count, title)
	}
}
