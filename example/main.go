// This program runs a private show. A host sends two files, a guest listens, a viewer saves the feed, and the
// webhook's deliveries are printed. docs/guides/packages.md says how to run it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline"
	"kiteline.dev/kiteline/player"
	"kiteline.dev/kiteline/speaker"
)

func main() {
	api := flag.String("api", "http://127.0.0.1:7001", "the control nodes, with commas between them")
	secretFile := flag.String("secret-file", "data/secret", "the cell's secret")
	listen := flag.String("listen", "127.0.0.1:3000", "where the cell's --webhook points")
	flag.Parse()
	ctx, control, secret := context.Background(), strings.Split(*api, ","), must(kiteline.ReadSecret(*secretFile))

	http.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) {
		delivery, err := kiteline.ReadWebhook(r, secret.WebhookSecret())
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
		for _, event := range delivery.Events {
			fmt.Println("webhook:", event.Op, event.User.Name)
		}
	})
	go func() { log.Fatal(http.ListenAndServe(*listen, nil)) }()

	backend := must(kiteline.NewClient(control, secret.OperatorToken(time.Hour), nil))
	room := must(backend.CreateRoom(ctx, kiteline.NewRoom{Speakers: 2, Private: true, Host: kiteline.User{ID: "1", Name: "Ann"}}))
	invitation := must(backend.Invite(ctx, room.ID, kiteline.InvitationRequest{User: kiteline.User{ID: "2", Name: "Ben"}}))
	ticket := must(backend.ViewerToken(ctx, room.ID, kiteline.ViewerRequest{User: kiteline.User{ID: "3"}}))

	var others sync.WaitGroup
	guest := must(speaker.Join(ctx, speaker.Config{Control: control, Token: invitation.Token, Listen: true}))
	others.Go(func() {
		frames := map[speaker.Codec]int{}
		for frame := range guest.Frames() {
			frames[frame.Codec]++
		}
		fmt.Printf("the guest got %d pictures and %d packets of sound\n", frames[speaker.H264], frames[speaker.Opus])
	})
	others.Go(func() {
		feed, file := must(player.Open(ctx, player.Config{Feeds: ticket.Feeds, FromStart: true})), must(os.Create("show.mp4"))
		must(0, feed.Copy(ctx, file))
		must(0, file.Close())
		fmt.Println("the viewer saved show.mp4")
	})

	sendFiles(must(speaker.Join(ctx, speaker.Config{Control: control, Token: room.HostToken})))
	must(backend.EndRoom(ctx, room.ID))
	others.Wait()
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
