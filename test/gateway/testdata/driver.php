<?php
// driver.php PORT: runs the calls on standard input, on one plain client of phpredis. libraries_test.go defines the format.
$client = new Redis();
$client->connect('127.0.0.1', (int) $argv[1]);
while (($line = fgets(STDIN)) !== false) {
    $call = json_decode($line, true);
    $client->multi($call['isAtomic'] ? Redis::MULTI : Redis::PIPELINE);
    foreach ($call['commands'] as $command) {
        $client->rawCommand(...$command);
    }
    $replies = $client->exec();
    $error = $client->getLastError();
    echo json_encode(['worker' => $call['worker'], 'replies' => $error === null ? $replies : [$error]]), "\n";
}
