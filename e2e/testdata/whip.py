#!/usr/bin/python3
"""A WHIP encoder made of GStreamer's webrtcbin, x264 and Opus. It runs until SIGINT, and then deletes its session.

It sends red noise, which no encoder can compress, and one note. It prints "posting" just before it posts its offer.
Like a broadcast encoder, it has no RTX, and sends a keyframe every 2 s.
"""

import argparse
import os
import signal
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

import gi

for module in ("Gst", "GstSdp", "GstWebRTC"):
    gi.require_version(module, "1.0")
from gi.repository import GLib, Gst, GstSdp, GstWebRTC

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("url")
parser.add_argument("token")
parser.add_argument("--kbps", type=int, default=800, help="of the video; 0 sends none")
parser.add_argument("--hertz", type=int, default=300, help="of the note; 0 sends no audio")
parser.add_argument("--height", type=int, default=360)
parser.add_argument("--profile", default="constrained-baseline")
parser.add_argument("--x264", default="tune=zerolatency speed-preset=superfast", help="properties of x264enc")
parser.add_argument("--passive", action="store_true", help="wait for the other end to start DTLS, as FFmpeg's muxer does")
parser.add_argument("--nack", action="store_true", help="offer RTX, and answer NACKs")
parser.add_argument("--careless", action="store_true", help="never tell the pipeline its latency, which makes its sender reports wrong by seconds")
parser.add_argument("--wait", type=float, default=0, help="seconds between the start of the pipeline and the offer")
parser.add_argument("--cued", action="store_true", help="be blue and silent until SIGUSR1")
parser.add_argument("--no-loopback", action="store_true", help="for a cell on another machine")
args = parser.parse_args()

video = f"""
    videotestsrc name=camera is-live=true pattern=snow foreground-color=0xffff0000 background-color=0xffc00000
    ! video/x-raw,format=I420,width={args.height * 16 // 9},height={args.height},framerate=30/1
    ! x264enc bitrate={args.kbps} key-int-max=60 {args.x264} ! video/x-h264,profile={args.profile}
    ! rtph264pay config-interval=-1 mtu=1200 pt=96 ! queue ! peer."""
audio = f"""
    audiotestsrc name=microphone is-live=true freq={args.hertz} volume=0.3 ! audio/x-raw,rate=48000,channels=2
    ! opusenc ! rtpopuspay pt=111 ! queue ! peer."""

Gst.init(None)
pipeline = Gst.parse_launch("webrtcbin name=peer bundle-policy=max-bundle" + (video if args.kbps else "") + (audio if args.hertz else ""))
peer, loop, session = pipeline.get_by_name("peer"), GLib.MainLoop(), None
if not args.no_loopback:
    # Left to itself, libnice leaves out loopback, and so reaches a relay there only by TCP, or not at all.
    ice = peer.props.ice_agent
    ice.emit("add-local-ip-address", "127.0.0.1")


def request(method, url, sdp=None):
    headers = {"Authorization": "Bearer " + args.token, "Content-Type": "application/sdp"}
    return urllib.request.urlopen(urllib.request.Request(url, sdp, headers, method=method))


def call(action, *arguments):
    promise = Gst.Promise.new()
    peer.emit(action, *arguments, promise)
    promise.wait()
    return promise


def describe(kind, text):
    return GstWebRTC.WebRTCSessionDescription.new(kind, GstSdp.SDPMessage.new_from_text(text)[1])


def negotiate():
    global session
    for pad in peer.sinkpads:
        pad.props.transceiver.set_properties(direction=GstWebRTC.WebRTCRTPTransceiverDirection.SENDONLY, do_nack=args.nack)
    created = call("create-offer", None)
    reply = created.get_reply()
    offer = reply.get_value("offer").sdp.as_text()
    if args.passive:
        offer = offer.replace("a=setup:actpass", "a=setup:passive")
    call("set-local-description", describe(GstWebRTC.WebRTCSDPType.OFFER, offer))
    print("posting", flush=True)
    try:
        response = request("POST", args.url, offer.encode())
    except urllib.error.HTTPError as refusal:
        print(refusal, refusal.read().decode(), file=sys.stderr)
        return loop.quit()
    session = urllib.parse.urljoin(args.url, response.headers["Location"])
    call("set-remote-description", describe(GstWebRTC.WebRTCSDPType.ANSWER, response.read().decode()))


def negotiate_when_ready():
    """The offer names the encoders' parameters, which are known once each has put out a frame."""
    if not all(pad.has_current_caps() for pad in peer.sinkpads):
        return GLib.SOURCE_CONTINUE
    time.sleep(args.wait)
    negotiate()
    return GLib.SOURCE_REMOVE


def perform(on):
    Gst.util_set_object_arg(pipeline.get_by_name("camera"), "pattern", "snow" if on else "blue")
    pipeline.get_by_name("microphone").props.volume = 0.3 if on else 0


if args.cued:
    perform(False)
    GLib.unix_signal_add(GLib.PRIORITY_DEFAULT, signal.SIGUSR1, perform, True)
pipeline.get_bus().add_signal_watch()
if not args.careless:
    pipeline.get_bus().connect("message::latency", lambda *_: pipeline.recalculate_latency())
    # On a busy machine that may come before webrtcbin's sink is ready for it.
    peer.connect("notify::connection-state", lambda *_: GLib.timeout_add(500, lambda: not pipeline.recalculate_latency()))
GLib.timeout_add(10, negotiate_when_ready)
GLib.unix_signal_add(GLib.PRIORITY_DEFAULT, signal.SIGINT, loop.quit)
pipeline.set_state(Gst.State.PLAYING)
loop.run()
pipeline.set_state(Gst.State.NULL)
if session:
    request("DELETE", session)
os._exit(0 if session else 1)  # On an ordinary exit, the bindings of GStreamer 1.22 free the ICE agent twice.
