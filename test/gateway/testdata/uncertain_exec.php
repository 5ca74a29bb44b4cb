<?php
// uncertain_exec.php PORT KEY FORM: increments KEY in a transaction, and prints "exception" or the result.
[, $port, $key, $form] = $argv;
if (str_ends_with($form, 'cluster')) {
    $client = new RedisCluster(null, ["127.0.0.1:$port"]);
} else {
    $client = new Redis();
    $client->connect('127.0.0.1', (int) $port);
}
$client->watch($key);
try {
    $isPipeline = $form === 'pipeline';
    $transaction = $isPipeline ? $client->pipeline()->multi() : $client->multi();
    $result = $transaction->set('{' . $key . '}padding', str_repeat('v', str_starts_with($form, 'large') ? 6001 : 1))->incr($key)->exec();
    echo json_encode($isPipeline ? $result->exec() : $result);
} catch (RedisException | RedisClusterException) {
    echo 'exception';
}
