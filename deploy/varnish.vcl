# A cache in front of the edges: varnishd -a :80 -f deploy/varnish.vcl
#
# It needs next to nothing. The edges' Cache-Control says how long to keep what, no
# URL names a viewer, and Varnish sends one request upstream for all who wait on the same.

vcl 4.1;
import directors;

probe ready { .url = "/readyz"; .interval = 0.5s; .timeout = 0.5s; .window = 2; .threshold = 2; .initial = 2; }

# An edge answers a blocked reload within 3 s, one way or the other.
backend edge0 { .host = "127.0.0.1"; .port = "8001"; .probe = ready; .connect_timeout = 0.5s; .first_byte_timeout = 4s; }
backend edge1 { .host = "127.0.0.1"; .port = "8101"; .probe = ready; .connect_timeout = 0.5s; .first_byte_timeout = 4s; }

sub vcl_init {
    new edges = directors.round_robin();
    edges.add_backend(edge0);
    edges.add_backend(edge1);
}

sub vcl_recv {
    unset req.http.Cookie;
    set req.backend_hint = edges.backend();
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
}
