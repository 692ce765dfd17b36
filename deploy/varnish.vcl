# A cache in front of the edges: varnishd -a :80 -f deploy/varnish.vcl -s malloc,1g -s Transient=malloc,1g
#
# It needs next to nothing. The edges' Cache-Control says how long to keep what, and Varnish sends
# one request upstream for all who wait on the same. For private rooms, see varnish-private.vcl.

vcl 4.1;
import directors;
import std;

probe ready { .url = "/readyz"; .interval = 0.5s; .timeout = 0.5s; .window = 2; .threshold = 2; .initial = 2; }

# An edge answers a blocked reload within 3 s, one way or the other.
backend edge0 { .host = "127.0.0.1"; .port = "8001"; .probe = ready; .connect_timeout = 0.5s; .first_byte_timeout = 4s; }
backend edge1 { .host = "127.0.0.1"; .port = "8101"; .probe = ready; .connect_timeout = 0.5s; .first_byte_timeout = 4s; }

# In an outage of control or of the stores no edge is ready. Viewers then do better
# with any edge that is alive, and the playlist that it has, than with an error.
probe alive { .url = "/healthz"; .interval = 0.5s; .timeout = 0.5s; .window = 2; .threshold = 2; .initial = 2; }
backend alive0 { .host = "127.0.0.1"; .port = "8001"; .probe = alive; .connect_timeout = 0.5s; .first_byte_timeout = 4s; }
backend alive1 { .host = "127.0.0.1"; .port = "8101"; .probe = alive; .connect_timeout = 0.5s; .first_byte_timeout = 4s; }

sub vcl_init {
    new ready_edges = directors.round_robin();
    ready_edges.add_backend(edge0);
    ready_edges.add_backend(edge1);
    new edges = directors.fallback();
    edges.add_backend(ready_edges.backend());
    edges.add_backend(alive0);
    edges.add_backend(alive1);
}

# A player may add a query that differs for each viewer, as CMCD does. So a playlist, a segment or a part keeps only what the edges read.
sub trim_query {
    if (req.url ~ "^[^?]*(\.m4s|\.m3u8|/init\.mp4)\?") {
        set req.http.Kiteline-Query = "&" + regsub(req.url, "^[^?]*\?", "");
        set req.url = regsub(req.url, "\?.*", "");
        if (req.url ~ "\.m3u8$") {
            set req.url = req.url + regsub(regsuball(req.http.Kiteline-Query, "&(?!_HLS_(msn|part)=)[^&]*", ""), "^&", "?");
        }
        unset req.http.Kiteline-Query;
    }
}

sub vcl_recv {
    call trim_query;
    if (req.restarts == 0) {
        unset req.http.Kiteline-Hits;
        unset req.http.Kiteline-URL;
    }
    unset req.http.Cookie;
    set req.backend_hint = edges.backend();
    # Varnish would fetch a whole download into memory for each client, however slowly they read.
    # The edge decodes the path, so an escape may spell that name too.
    if (req.url ~ "recording\.mp4|^[^?]*%") {
        return (pipe);
    }
}

# The edges count a room's viewers by the requests for a segment, and see only one of ours. So before we fetch the beginning of
# a segment, we look up the third before it, and pass on its hits. An edge believes them if its --caches has our address.
sub vcl_miss {
    if (req.restarts == 0 && req.url ~ "/\d{1,10}(\.0)?\.m4s$") {
        set req.http.Kiteline-URL = req.url;
        set req.url = regsub(req.url, "[^/]*$", "") + (std.integer(regsub(req.url, ".*/(\d+)[^/]*$", "\1"), 0) - 3) + regsub(req.url, ".*/\d+", "");
        return (restart);
    }
    call resume;
}

sub vcl_hit {
    if (req.http.Kiteline-URL) {
        set req.http.Kiteline-Hits = obj.hits - 1;
    }
    call resume;
}

sub resume {
    if (req.http.Kiteline-URL) {
        set req.url = req.http.Kiteline-URL;
        unset req.http.Kiteline-URL;
        return (restart);
    }
}

# All viewers wait on one fetch, so it must not sit out a hung edge. The probes find one within 1 s, and the retry then goes to another.
# A blocked reload's two tries together last the 3 s after which an edge would refuse it.
sub vcl_backend_fetch {
    set bereq.between_bytes_timeout = 1.5s;
    if (bereq.retries == 0) {
        set bereq.first_byte_timeout = 1.2s;
    } else if (bereq.url ~ "_HLS_msn=") {
        set bereq.first_byte_timeout = 1.8s;
    }
}

sub vcl_backend_response {
    if (beresp.status == 503 && bereq.retries == 0) {
        return (retry);
    }
    # A stale playlist is worse than a short wait.
    set beresp.grace = 0s;
    # An answer that was not to be kept must not stop the next from being shared.
    if (beresp.http.Cache-Control ~ "no-store") {
        set beresp.ttl = 0.1s;
        set beresp.uncacheable = true;
        return (deliver);
    }
}

sub vcl_backend_error {
    if (bereq.retries == 0) {
        return (retry);
    }
    set beresp.http.Cache-Control = "no-store, max-age=0";
    set beresp.http.Access-Control-Allow-Origin = "*";
}
