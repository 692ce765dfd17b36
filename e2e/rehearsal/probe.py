import sys,re,collections
d=sys.argv[1]; rows=[l.split() for l in open(d+'/spans')]
a,w=next((int(r[1]),int(r[2])) for r in rows if r[0]=='window')
g=collections.defaultdict(list)
K={'room-id':'LOCAL','viewer-token':'LOCAL','user-token':'READS','bans':'READS','open':'OPEN'}
for n,t,u,_ in rows:
    if a<=int(t)<=a+w and n!='window': g[K.get(n[5:],'CHANGES') if n[:5]=='call-' else n].append(int(u)/1e3)
o=[]
for n,v in sorted(g.items()):
    v.sort(); o.append('%s %.0f/%.0f/%.0f'%(n,v[len(v)//2],v[(len(v)-1)*99//100],v[-1]))
C=[(int(t),int(t)+int(u)) for n,t,u,_ in rows if n=='compaction']
io=[[],[]]
for n,t,u,_ in rows:
    if n[:5]=='call-' and n[5:] not in K: io[any(int(t)<y and int(t)+int(u)>x for x,y in C)].append(int(u)/1e3)
for n,v in zip(['outside','inside'],io):
    v.sort()
    if v: o.append('%s n=%d >50:%d >100:%d p99 %.0f'%(n,len(v),sum(x>50 for x in v),sum(x>100 for x in v),v[(len(v)-1)*99//100]))
def m(f): return {l.rsplit(' ',1)[0]:float(l.rsplit(' ',1)[1]) for l in open(d+f) if l[0]!='#'}
b,e=m('/before'),m('/after'); D=lambda k:e.get(k,0)-b.get(k,0)
for n,k,s in [('wal','etcd_disk_wal_fsync_duration_seconds',1e3),('flush','etcd_disk_backend_commit_duration_seconds',1e3),('compact','etcd_debugging_mvcc_db_compaction_pause_duration_milliseconds',1),('index','etcd_debugging_mvcc_index_compaction_pause_duration_milliseconds',1)]:
    c=D(k+'_count') or 1
    p=min([float(x.split('"')[1]) for x in e if x.startswith(k+'_bucket') and D(x)>=.99*c] or [0])
    o.append('%s %dx%.1f<%.0f'%(n,c,D(k+'_sum')*s/c,p*s))
o.append('gc %d rep %d keys %d compacted %d txn %d cpu %.2f apply %.2f win %.0f'%(D('go_gc_duration_seconds_count'),D('kiteline_control_repeats_total'),e['etcd_debugging_mvcc_keys_total'],D('etcd_debugging_mvcc_db_compaction_keys_total'),D('etcd_server_proposals_applied_total'),D('process_cpu_seconds_total')/w*1e6,sum(D(k) for k in e if k.startswith('etcd_server_apply_duration_seconds_sum'))/w*1e6,w/1e6))
log=open(d+'/log').read()
o+=['%s %.0f'%(n,float(v)) for v,n in re.findall(r'([\d.]+) (commit-p99|change-p99)',log)]
p=[float(v) for v,n in re.findall(r'([\d.]+) call-(\S+)-p99',log) if n not in K] or [0]
print(', '.join(o),'each %.0f-%.0f'%(min(p),max(p)))
