# varnish.vcl, for private rooms in which each viewer has a token of their own. It checks the token as an edge would,
# and then lets all viewers share one copy of each file. It needs Debian's package varnish-vmod-digest.
#
#   KITELINE_VIEWER_KEYS=$(kiteline token viewer-keys --secret-file secret) \
#     varnishd -a :80 -f $PWD/deploy/varnish-private.vcl -s malloc,1g -s Transient=malloc,1g

vcl 4.1;
import digest;
import std;

# Sets Kiteline-Shared if the key in Kiteline-Key has signed the URL's token. Comparing hashes gives nothing away by its timing.
sub check_token {
    if (req.http.Kiteline-Key ~ "^[0-9a-f]{64}$" &&
        digest.hash_sha256(regsub(req.url, "^/t/\d+\.\w+\.(\w+)/.*", "\1")) == digest.hash_sha256(regsub(
            digest.hmac_sha256(req.http.Kiteline-Key, regsub(req.url, "^/t/(\d+\.\w+)\.\w+/live/([^/]+)/.*", "\2/\1")),
            "^0x(.{32}).*", "\1"))) {
        set req.http.Kiteline-Shared = regsub(req.url, "^/t/[^/]+", "private:");
    }
    unset req.http.Kiteline-Key;
}

sub vcl_recv {
    unset req.http.Kiteline-Shared;
    call trim_query;
    if (req.url ~ "^/t/\d{1,11}\.\w{16}\.\w{32}/live/[a-z0-9-]+/(\w+/)?(\d[\d.]*\.m4s|init\.mp4|index\.m3u8|thumbnail\.jpg|viewers\.json)(\?|$)" &&
        now < std.time(regsub(req.url, "^/t/(\d+).*", "\1"), now)) {
        # There are two keys while the secret is being rotated.
        set req.http.Kiteline-Key = regsub(std.getenv("KITELINE_VIEWER_KEYS"), ",.*", "");
        call check_token;
        if (!req.http.Kiteline-Shared) {
            set req.http.Kiteline-Key = regsub(std.getenv("KITELINE_VIEWER_KEYS"), ".*,", "");
            call check_token;
        }
    }
    # Any other request keeps its token in the cache's key, and an edge decides.
}

sub vcl_hash {
    if (req.http.Kiteline-Shared) {
        # The built-in key has two strings, so no URL and host can add up to these three.
        hash_data(req.http.Kiteline-Shared);
        hash_data("with");
        hash_data("a token");
        return (lookup);
    }
}

sub vcl_backend_response {
    # The edge has limited the lifetime to that of one viewer's token. We check each viewer's own.
    if (bereq.http.Kiteline-Shared && beresp.status == 200 && bereq.url ~ "^[^?]*\.(m4s|mp4)$|\.m3u8\?_HLS_msn=") {
        set beresp.ttl = 1s;
        if (bereq.url !~ "\?") {
            set beresp.ttl = 1h;
        }
        set beresp.grace = 0s;
        return (deliver);
    }
}

sub vcl_deliver {
    if (req.http.Kiteline-Shared) {
        set resp.http.Cache-Control = "private, no-store, max-age=0";
    }
}

include "./varnish.vcl";
