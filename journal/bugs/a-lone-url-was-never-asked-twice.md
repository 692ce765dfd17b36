# JavaScript calls failed while a control node hung behind a proxy

**Found by** an independent test of the clients.

**How it showed.** Behind deploy/nginx.conf, with one control node of three stopped, 19 of 150 changes threw `unavailable`, for as long as the node hung. With all API nodes silent, a join took 5 to 9 s.

**Cause.** A client with one URL made two tries, and no hedge. It hangs up after 3 s, before nginx's timeout, so nginx never counted a failure and went on using the node. With several URLs, a try asked only two, and a member is the fourth.

**Fix.** After each 600 ms of silence a try asks one more node, up to four, under the same key, as a stream's opening does. A lone URL is itself asked again.

**Not chosen.** A timeout under 3 s in nginx would ban a node that takes its allowed 4 s. `least_conn` would favour the hung node, whose streams have left. More tries in a row would each cost 3 s.

**Cost.** A slow cell gets up to three copies of a request, and not one.

**Test.** "a change outlives a node that hangs behind a lone URL" in web/test/service.js, and "a request reaches a member within its first try" in web/test/apinodes.js.

**Role.** Clients.
