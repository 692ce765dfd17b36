// This application has users of its own, and one private show at a time. docs/guides/tutorial.md says how to run it.
package main

import (
	"cmp"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"strings"

	"kiteline.dev/kiteline"
)

func main() {
	control, token := strings.Split(os.Getenv("KITELINE_API"), ","), os.Getenv("KITELINE_TOKEN")
	service, err := kiteline.NewClient(control, token, nil)
	if err != nil || token == "" {
		log.Fatal("set KITELINE_API to the control nodes' URLs, with commas between them, and KITELINE_TOKEN to the operator's token")
	}
	s := &show{service: service, control: control}
	http.Handle("POST /enter", signedIn(s.enter))
	http.Handle("POST /viewer-token", signedIn(s.viewerToken))
	http.Handle("GET /kiteline/", http.StripPrefix("/kiteline", http.FileServer(http.Dir("node_modules/kiteline/static/client"))))
	http.Handle("GET /", http.FileServer(http.Dir("public")))

	listener, err := net.Listen("tcp", "127.0.0.1:"+cmp.Or(os.Getenv("PORT"), "3000"))
	if err != nil {
		log.Fatal(err)
	}
	for _, u := range users {
		fmt.Printf("%s, %s: http://%s/#%s\n", u.Name, u.role, listener.Addr(), signIn(u))
	}
	log.Fatal(http.Serve(listener, nil))
}
