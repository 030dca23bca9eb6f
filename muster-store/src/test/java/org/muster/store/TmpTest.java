package org.muster.store;
class TmpTest { @org.junit.jupiter.api.Test void t(@org.junit.jupiter.api.io.TempDir java.nio.file.Path f) throws Exception {
 try (SiteStore s = SiteStore.open(f,"site")) { for (int i=0;i<20;i++) s.append(SampleRows.flows(i*3_600_000L,250_000)); SampleRows.compact(s,2_000_000); 
  for (int i=0;i<3;i++){ s.releaseMemory(); long t=System.nanoTime(); s.scrub(i==2?0:140<<20); System.out.println("T scrub "+(System.nanoTime()-t)/1e6+" mem "+s.onWriter(c->org.muster.store.database.Database.number(c,"select sum(memory_usage_bytes) from duckdb_memory()")));}
  System.out.println("T "+s.onWriter(c->org.muster.store.database.Sql.list(c,"show tables",r->r.getString(1))));}
 System.out.println("T size "+f.resolve("logs.duckdb").toFile().length());
 for (int i=0;i<4;i++){ long t=System.nanoTime(); try (SiteStore s = SiteStore.open(f,"site")) { System.out.println("T open "+(System.nanoTime()-t)/1e6+" mem "+s.onWriter(c->org.muster.store.database.Database.number(c,"select sum(memory_usage_bytes) from duckdb_memory()"))); t=System.nanoTime(); s.scrub(1<<30);  System.out.println("T scrub "+(System.nanoTime()-t)/1e6); t=System.nanoTime();} System.out.println("T close "+(System.nanoTime()-t)/1e6);}
 try (SiteStore s = SiteStore.open(f.resolve("e"),"site")) { s.append(SampleRows.flows(0,10)); for (int i=0;i<2;i++){ long t=System.nanoTime(); s.scrub(1<<30);  System.out.println("T small "+(System.nanoTime()-t)/1e6);}}
}}
